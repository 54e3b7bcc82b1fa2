# Sharing work between viewers

## The problem

Thirty viewers of one dashboard cost thirty times one viewer. On three cores with 2 million generated series, 60% of their requests got 429, and fleet-wide panels took 15 to 86 s where one viewer waited 0.03 to 5 s.

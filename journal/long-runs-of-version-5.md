# Long runs of version 5

package bench

import "math/big"

// A scatter is an order of all series in which neighbours lie far apart by key. The senders go by it.
type scatter struct{ size, stride, inverse int64 }

func newScatter(size int64) scatter {
	for stride := size*618/1000 + 1; ; stride++ {
		if inverse := new(big.Int).ModInverse(big.NewInt(stride), big.NewInt(size)); inverse != nil {
			return scatter{size, stride, inverse.Int64()}
		}
	}
}

func (s scatter) numberAt(place int64) int64 { return place * s.stride % s.size }
func (s scatter) placeOf(number int64) int64 { return number * s.inverse % s.size }

//go:build !amd64

package vector

func sipHashAVX512(*[2][IDLanes]uint64, [][IDLanes]uint64, *[IDLanes]uint64, uint64, uint64) {
	panic("no key is given to a lane without AVX-512")
}

func xxHashAVX512(*[IDLanes]uint64, [][IDLanes]uint64, *[IDLanes]uint64, int) {
	panic("no key is given to a lane without AVX-512")
}

func transposeAVX512([][IDLanes]uint64, *[IDLanes][maxLaneKey + 1]byte) {
	panic("no key is given to a lane without AVX-512")
}

package synthetic

import "kestrelgrid.example/sluice/internal/model/vector"

func fastestFill(x []int64, curve []int32, line, slope, swing int64, base uint64, noise dice) {
	if !vector.UsesAVX512() {
		fillBatches(x, curve, line, slope, swing, base, noise)
		return
	}
	powers := [batch]uint64{1}
	for i := 1; i < batch; i++ {
		powers[i] = powers[i-1] * base
	}
	fillBatchesAVX512(x, curve, line, slope, swing, base, uint64(noise), &powers)
}

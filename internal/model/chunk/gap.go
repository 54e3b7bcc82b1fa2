package chunk

// LongestGap returns the greatest time between two neighbours among rising times.
func LongestGap(times []int64) (gap int64) {
	for i := 1; i < len(times); i++ {
		gap = max(gap, times[i]-times[i-1])
	}
	return gap
}

// LongestGap is that of the samples in src, if it is one sound chunk of count samples. It decodes no value.
func (d *Decoder) LongestGap(src []byte, count int) (gap int64, ok bool) {
	d.src, d.problem = src, ""
	d.version = d.byte()
	d.byte() // the scale
	if d.uvarint() != uint64(count) || count > MaxSamples || d.problem != "" {
		return 0, false
	}
	d.samples.Times = resize(d.samples.Times, count)
	s := Scaled{Integers: d.samples.Times} // for its length
	if d.readTimes(&s, d.samples.Times); s.Times == nil {
		return s.Step, true
	}
	return LongestGap(s.Times), d.problem == ""
}

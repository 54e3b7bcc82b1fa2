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
	s, ok := d.readOnlyTimes(src, count)
	if s.Times == nil {
		return s.Step, ok
	}
	return LongestGap(s.Times), ok
}

// Times returns the times of the count samples in src, until the next call. If src is one chunk, it decodes no value.
func (d *Decoder) Times(src []byte, count int) ([]int64, error) {
	if s, ok := d.readOnlyTimes(src, count); ok {
		s.ListTimes(d.samples.Times)
		return s.Times, nil
	}
	samples, err := d.Decode(src)
	return samples.Times, err
}

// readOnlyTimes fails unless src begins with the sound times of a chunk of count samples. The result has no values.
func (d *Decoder) readOnlyTimes(src []byte, count int) (s Scaled, ok bool) {
	d.src, d.problem = src, ""
	d.version = d.byte()
	d.byte() // the scale
	if d.uvarint() != uint64(count) || count < 1 || count > MaxSamples || d.problem != "" {
		return s, false
	}
	d.samples.Times = resize(d.samples.Times, count)
	s.Integers = d.samples.Times // for its length
	d.readTimes(&s, d.samples.Times)
	return s, d.problem == ""
}

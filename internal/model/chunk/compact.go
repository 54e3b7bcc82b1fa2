package chunk

// AppendCompact appends to dst one chunk with the samples of all those in src, which d decodes.
//
// The chunks of one series nearly always share a scale. Their integers are then
// encoded as they are, so no float is made and no scale is guessed.
func (e *Encoder) AppendCompact(dst, src []byte, d *Decoder) ([]byte, error) {
	if s, ok := d.readOnOneScale(src); ok {
		out, valueBytes := e.appendScaled(dst, &s)
		if !e.collectTable(Samples{s.Times, asFloats(s.Integers)}, &conversion{integers: s.Integers}, valueBytes) {
			return out, nil
		}
	}
	samples, err := d.Decode(src)
	if err != nil {
		return dst, err
	}
	return e.Append(dst, samples), nil
}

// readOnOneScale returns the samples in src, if it is well formed and one decimal scale gives all its values.
func (d *Decoder) readOnOneScale(src []byte) (all Scaled, ok bool) {
	d.src, d.problem = src, ""
	d.samples.Reset()
	for at := 0; len(d.src) > 0; at = d.samples.Len() {
		d.version = d.byte()
		scaleByte, count := d.byte(), d.uvarint()
		// The scale bytes of FloatBits and of tables have correctedBit too.
		if d.version == 0 || d.version > Version || scaleByte&correctedBit != 0 || count == 0 || count > uint64(MaxSamples-at) {
			return all, false
		}
		d.samples = Samples{resize(d.samples.Times, at+int(count)), resize(d.samples.Values, at+int(count))}
		times := d.samples.Times
		part := Scaled{Integers: asIntegers(d.samples.Values[at:])}
		d.readTimes(&part, times[at:])
		part.ListTimes(times[at:])
		scale := d.readValues(part.Integers, scaleByte)
		if scale == FloatBits || at > 0 && (scale != all.Scale || times[at] <= times[at-1]) {
			return all, false
		}
		all.Scale = scale
	}
	all.Times, all.Integers = d.samples.Times, asIntegers(d.samples.Values)
	return all, d.problem == "" && all.Len() > 0
}

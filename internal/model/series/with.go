package series

// AppendWith appends k to dst, with a label in place of any that k has of that name.
// The name and the value must be valid UTF-8, and not empty. The error says that the result is too large.
func (k Key) AppendWith(dst Key, name string, value []byte) (Key, error) {
	from, rest := len(dst), k
	after := rest
	for len(rest) > 0 {
		other, fields := rest.CutField()
		if string(other) > name {
			break
		}
		if _, after = fields.CutEncodedField(); string(other) == name {
			break
		}
		rest = after
	}
	dst = append(AppendField(AppendField(append(dst, k[:len(k)-len(rest)]...), name), value), after...)
	const leastLabelBytes = 4
	if len(dst)-from > leastLabelBytes*MaxLabels {
		return dst, dst[from:].Validate()
	}
	return dst, nil
}

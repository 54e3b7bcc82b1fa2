package prom

// elements counts the elements of an answer's JSON array, and holds them to the request's limit.
type elements struct {
	limit     int // 0 means none
	count     int
	truncated bool
}

// admit appends to text what precedes one more element. It returns false if the limit allows no more.
func (e *elements) admit(text *[]byte) bool {
	if e.limit > 0 && e.count == e.limit {
		e.truncated = true
		return false
	}
	if e.count > 0 {
		*text = append(*text, ',')
	}
	e.count++
	return true
}

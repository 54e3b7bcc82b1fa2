package catalog

import (
	"bytes"
	"context"
	"encoding/json"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const (
	// An object is small if it has at most one part in smallShare of a Limit's bytes.
	smallShare = 32
	// An object may have one entry of an array for each bytesPerEntry of its limit. No entry is much larger once decoded,
	// and the text of a day or a file is larger.
	bytesPerEntry = 128
)

// A GetUpTo is Objects.Get, but fails with the reason fault.TooLarge before it reads more than maxBytes.
type GetUpTo func(ctx context.Context, key string, maxBytes int64) (content []byte, tag string, _ error)

// A Limit bounds the memory with which a server reads heads, manifests and lists. Only small ones are read side by side.
type Limit struct {
	getUpTo  GetUpTo
	maxBytes int64
	large    *semaphore.Weighted
}

// NewLimit returns a Limit that refuses objects of more than maxBytes.
func NewLimit(get GetUpTo, maxBytes int64) *Limit {
	return &Limit{get, maxBytes, semaphore.NewWeighted(1)}
}

// get is Objects.Get. The caller calls done when it has decoded the object, and after an error too.
func (l *Limit) get(ctx context.Context, key string) (text []byte, tag string, done func(), err error) {
	if text, tag, err = l.getWithin(ctx, key, l.maxBytes/smallShare); fault.ReasonOf(err) != fault.TooLarge {
		return text, tag, func() {}, err
	}
	if l.large.Acquire(ctx, 1) != nil {
		return nil, "", func() {}, context.Cause(ctx)
	}
	text, tag, err = l.getWithin(ctx, key, l.maxBytes)
	return text, tag, func() { l.large.Release(1) }, err
}

func (l *Limit) getWithin(ctx context.Context, key string, maxBytes int64) (text []byte, tag string, err error) {
	text, tag, err = l.getUpTo(ctx, key, maxBytes)
	if most := int(maxBytes / bytesPerEntry); err == nil && hasMoreEntries(text, most) {
		return nil, "", fault.New(fault.BadRequest, "%s has more than %d entries", key, most).Because(fault.TooLarge)
	}
	return text, tag, err
}

// hasMoreEntries reports whether the arrays of a JSON text have more than so many entries together.
func hasMoreEntries(text []byte, most int) bool {
	if bytes.Count(text, []byte(","))+bytes.Count(text, []byte("[")) <= most {
		return false
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	for isArray := []bool{false}; most >= 0; {
		token, err := tokens.Token()
		if err != nil { // of a malformed text, nothing is decoded
			return false
		}
		if token == json.Delim(']') || token == json.Delim('}') {
			isArray = isArray[:len(isArray)-1]
			continue
		}
		if isArray[len(isArray)-1] {
			most--
		}
		if opening, opens := token.(json.Delim); opens {
			isArray = append(isArray, opening == '[')
		}
	}
	return true
}

package otlp

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxGrowth bounds the size of a message as protobuf, in units of its JSON: the two bytes of "0," can become eight.
	maxGrowth = 4
	// JSONCopies is the memory that FromJSON may take, in the same units.
	JSONCopies = 1 + maxGrowth
	// maxDepth limits the nesting of objects. A point's attribute lies at a depth of 8.
	maxDepth = 64
)

// A schema has the fields of a message, by both names that JSON may give them.
type schema map[string]*schemaField

type schemaField struct {
	number protowire.Number
	kind   protoreflect.Kind
	isList bool
	fields schema                            // of a message
	values protoreflect.EnumValueDescriptors // of an enum
}

// requestSchema comes from the protocol's own descriptors. MetricsData has the same fields as a request.
var requestSchema = sync.OnceValue(func() schema {
	return schemaOf(new(metricspb.MetricsData).ProtoReflect().Descriptor(), map[protoreflect.FullName]schema{})
})

func schemaOf(message protoreflect.MessageDescriptor, known map[protoreflect.FullName]schema) schema {
	if s, ok := known[message.FullName()]; ok {
		return s
	}
	s := schema{}
	known[message.FullName()] = s
	for i := range message.Fields().Len() {
		d := message.Fields().Get(i)
		if d.Name() == "exemplars" { // they are not stored, and their ids break JSON's rule for bytes
			continue
		}
		f := &schemaField{number: d.Number(), kind: d.Kind(), isList: d.IsList()}
		if d.Message() != nil {
			f.fields = schemaOf(d.Message(), known)
		} else if d.Enum() != nil {
			f.values = d.Enum().Values()
		}
		s[d.JSONName()], s[string(d.Name())] = f, f
	}
	return s
}

// FromJSON rewrites a request in OTLP's JSON as protobuf. It passes over unknown fields, as the protocol demands.
// Package protojson would build the whole tree of messages first, at up to 70 times the size of the text.
func FromJSON(text []byte) ([]byte, error) {
	t := transcoder{
		in:  jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true)), // which keeps no set of the names
		out: make([]byte, 0, len(text)), limit: maxGrowth * len(text),
	}
	err := t.object(requestSchema())
	if err == nil {
		if _, end := t.in.ReadToken(); !errors.Is(end, io.EOF) {
			err = errors.New("more follows the request")
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the body is not an OTLP request in JSON, at byte %d: %.300s", t.in.InputOffset(), err.Error())
	}
	return t.out, nil
}

type transcoder struct {
	in    *jsontext.Decoder
	out   []byte
	limit int
}

func (t *transcoder) expect(kind jsontext.Kind) error {
	token, err := t.in.ReadToken()
	if err == nil && token.Kind() != kind {
		return fmt.Errorf("found %v in place of %v", token.Kind(), kind)
	}
	return err
}

// object appends the fields of a message.
func (t *transcoder) object(fields schema) error {
	if t.in.StackDepth() > maxDepth {
		return fmt.Errorf("it is nested more than %d deep", maxDepth)
	}
	err := t.expect('{')
	for err == nil && t.in.PeekKind() != '}' {
		var name []byte
		if name, err = t.scalar(); err != nil {
			break
		}
		switch f := fields[string(name)]; {
		case f == nil || t.in.PeekKind() == 'n':
			err = t.in.SkipValue()
		case !f.isList:
			err = t.field(f)
		case f.kind == protoreflect.DoubleKind || f.kind == protoreflect.Fixed64Kind:
			err = t.delimited(f, func() error { return t.array(f, t.number) })
		default:
			err = t.array(f, t.field)
		}
	}
	if err != nil {
		return err
	}
	return t.expect('}')
}

func (t *transcoder) array(f *schemaField, element func(*schemaField) error) error {
	err := t.expect('[')
	for err == nil && t.in.PeekKind() != ']' {
		err = element(f)
	}
	if err != nil {
		return err
	}
	return t.expect(']')
}

// field appends one value with its tag.
func (t *transcoder) field(f *schemaField) error {
	switch f.kind {
	case protoreflect.MessageKind:
		return t.delimited(f, func() error { return t.object(f.fields) })
	case protoreflect.StringKind, protoreflect.BytesKind:
		return t.delimited(f, func() error { return t.text(f) })
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		t.out = protowire.AppendTag(t.out, f.number, protowire.Fixed64Type)
	default:
		t.out = protowire.AppendTag(t.out, f.number, protowire.VarintType)
	}
	return t.number(f)
}

// delimited appends a tag, a length, and what content appends.
func (t *transcoder) delimited(f *schemaField, content func() error) error {
	t.out = append(protowire.AppendTag(t.out, f.number, protowire.BytesType), 0)
	start := len(t.out)
	if err := content(); err != nil {
		return err
	}
	length := protowire.AppendVarint(make([]byte, 0, 10), uint64(len(t.out)-start))
	t.makeRoom(len(length))
	t.out = slices.Replace(t.out, start-1, start, length...)
	return nil
}

// makeRoom grows the output only once, where append would leave several large copies to the collector.
func (t *transcoder) makeRoom(n int) {
	const tagsBytes = 4 * maxDepth // which are appended without a check
	if cap(t.out)-len(t.out) < n+tagsBytes && cap(t.out) < t.limit {
		t.out = append(make([]byte, 0, t.limit), t.out...)
	}
}

// scalar returns a string's text, or any other value as it stands. The result lasts until the next read.
func (t *transcoder) scalar() ([]byte, error) {
	if kind := t.in.PeekKind(); kind == '{' || kind == '[' {
		return nil, fmt.Errorf("found %v in place of a single value", kind)
	}
	value, err := t.in.ReadValue()
	switch {
	case err != nil || value.Kind() != '"':
		return value, err
	case bytes.IndexByte(value, '\\') < 0:
		return value[1 : len(value)-1], nil
	default:
		return jsontext.AppendUnquote(make([]byte, 0, len(value)), value)
	}
}

func (t *transcoder) text(f *schemaField) error {
	text, err := t.scalar()
	if t.makeRoom(len(text)); err != nil || f.kind == protoreflect.StringKind {
		t.out = append(t.out, text...)
		return err
	}
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	t.out, err = encoding.AppendDecode(t.out, bytes.TrimRight(text, "="))
	return err
}

// number appends a number, an enum or a boolean, without a tag. Numbers may be in quotes.
func (t *transcoder) number(f *schemaField) error {
	const maxNumberBytes = 1 << 10
	text, err := t.scalar()
	if err != nil {
		return err
	}
	bits, ok := bitsOf(f, text[:min(len(text), maxNumberBytes)])
	if !ok || len(text) > maxNumberBytes {
		return fmt.Errorf("%.64q is not a value of the type %v", text, f.kind)
	}
	switch t.makeRoom(protowire.SizeVarint(math.MaxUint64)); f.kind {
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		t.out = protowire.AppendFixed64(t.out, bits)
	default:
		t.out = protowire.AppendVarint(t.out, bits)
	}
	return nil
}

func bitsOf(f *schemaField, text []byte) (_ uint64, ok bool) {
	switch f.kind {
	case protoreflect.DoubleKind:
		v, err := strconv.ParseFloat(string(text), 64) // which also takes NaN and Infinity
		return math.Float64bits(v), err == nil
	case protoreflect.BoolKind:
		return protowire.EncodeBool(string(text) == "true"), string(text) == "true" || string(text) == "false"
	case protoreflect.Fixed64Kind, protoreflect.Uint64Kind, protoreflect.Uint32Kind:
		v, err := strconv.ParseUint(string(text), 10, 64)
		return v, err == nil
	case protoreflect.EnumKind:
		if named := f.values.ByName(protoreflect.Name(text)); named != nil {
			return uint64(named.Number()), true
		}
	}
	v, err := strconv.ParseInt(string(text), 10, 64) // the zigzag of an exponential histogram's fields is left out, since none is read
	return uint64(v), err == nil
}

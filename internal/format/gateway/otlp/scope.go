package otlp

import (
	"slices"

	"kestrelgrid.example/sluice/internal/format/protofield"
)

// The fields that lead from a ScopeMetrics to its InstrumentationScope, and those of that scope.
const (
	scopeHeader    = 1<<3 | protofield.Bytes
	scopeName      = 1<<3 | protofield.Bytes
	scopeVersion   = 2<<3 | protofield.Bytes
	scopeAttribute = 3<<3 | protofield.Bytes
)

// A scope's labels have the names that Prometheus gives them.
var (
	scopePrefix       = []byte("otel_scope_")
	scopeNameLabel    = []byte("otel_scope_name")
	scopeVersionLabel = []byte("otel_scope_version")
)

// readScope sets a to the labels of a ScopeMetrics message. They tell apart two libraries of one program that use the
// same name for a metric. The version is descriptive, and is left out where r's descriptive attributes are.
// It fails only if the message is malformed.
func (a *attributes) readScope(message []byte, r *resource, names *namer) error {
	a.reset()
	headers := protofield.Scan(message)
	for seek(&headers, scopeHeader) {
		fields := protofield.Scan(headers.Bytes)
		for fields.Next() {
			switch {
			case fields.Tag == scopeName:
				a.put(attribute{name: scopeNameLabel, value: fields.Bytes})
			case fields.Tag == scopeVersion && !r.isIdentified():
				a.put(attribute{name: scopeVersionLabel, value: fields.Bytes})
			case fields.Tag == scopeAttribute:
				key, value, err := cutPair(fields.Bytes)
				if err != nil {
					return err
				}
				if translated, ok := a.translate(key, value, names); ok {
					translated.name = slices.Concat(scopePrefix, translated.name)
					a.put(translated)
				}
			}
		}
		if err := fields.Err(); err != nil {
			return err
		}
	}
	a.finish()
	return headers.Err()
}

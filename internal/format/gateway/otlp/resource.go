package otlp

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const resourceAttribute = 1<<3 | protofield.Bytes

var jobLabel, instanceLabel, namespaceLabel = []byte(model.JobLabel), []byte(model.InstanceLabel), []byte("service_namespace")

// A resource is what the points of one ResourceMetrics message share.
type resource struct {
	job, instance []byte
	// complete has every attribute but those in job and instance, and labels target_info. identifying lacks the descriptive ones.
	complete, identifying attributes
	hasInfo               bool

	// The kept points lie between first and last. takeInfo then moves first along.
	points      int
	first, last int64
}

// read fails only if the message is malformed.
func (r *resource) read(message []byte, names *namer) error {
	r.complete.reset()
	r.identifying.reset()
	r.job, r.instance, r.hasInfo, r.points, r.first, r.last = nil, nil, false, 0, series.MaxTime, series.MinTime
	var namespace []byte
	var badIdentity error
	fields := protofield.Scan(message)
	for seek(&fields, resourceHeader) {
		pairs := protofield.Scan(fields.Bytes)
		for seek(&pairs, resourceAttribute) {
			key, value, err := cutPair(pairs.Bytes)
			if err != nil {
				return err
			}
			switch string(key) {
			case "service.name":
				r.job, err = textOf(value)
			case "service.namespace":
				namespace, err = textOf(value)
			case "service.instance.id":
				r.instance, err = textOf(value)
			default:
				r.hasInfo = true
				if r.complete.add(key, value, names); !isDescriptive(key) {
					r.identifying.add(key, value, names)
				}
			}
			badIdentity = cmp.Or(badIdentity, err)
		}
		if err := pairs.Err(); err != nil {
			return err
		}
	}
	switch {
	case len(namespace)+len(r.job) > series.MaxLabelBytes:
		badIdentity = errLargeAttributes
	case len(r.job) == 0:
		r.complete.put(attribute{name: namespaceLabel, value: namespace})
	case len(namespace) > 0:
		r.job = slices.Concat(namespace, []byte("/"), r.job)
	}
	r.complete.err, r.identifying.err = cmp.Or(badIdentity, r.complete.err), cmp.Or(badIdentity, r.identifying.err)
	r.complete.finish()
	r.identifying.finish()
	namesTarget := func(a attribute) bool { return bytes.Equal(a.name, jobLabel) || bytes.Equal(a.name, instanceLabel) }
	r.hasInfo = r.hasInfo && (len(r.job)+len(r.instance) > 0 || slices.ContainsFunc(r.complete.all, namesTarget))
	return fields.Err()
}

// isIdentified reports whether the resource has a job and an instance. OpenTelemetry requires that pair to be unique.
func (r *resource) isIdentified() bool { return len(r.job) > 0 && len(r.instance) > 0 }

// promoted returns the attributes that label the resource's points. Without a job and an instance, any attribute may be
// all that tells two senders apart.
func (r *resource) promoted() *attributes {
	if r.isIdentified() {
		return &r.identifying
	}
	return &r.complete
}

func (r *resource) noteTime(t int64) {
	r.points, r.first, r.last = r.points+1, min(r.first, t), max(r.last, t)
}

func (r *resource) hasInfoLeft() bool { return r.hasInfo && r.first <= r.last }

const (
	// infoInterval is half of Prometheus's look-back, in milliseconds.
	infoInterval = 150_000
	// maxInfoSamples is the most that takeInfo returns at once. A resource may have as many, and infoPerPoint for each point.
	maxInfoSamples, infoPerPoint = 1024, 32
)

// takeInfo sets the next samples of target_info. As in Prometheus, they run from the first point to the last.
// Points that lie far apart get only those two, or one meter's clock in 1970 would cost millions.
func (r *resource) takeInfo(samples *chunk.Samples) {
	step := int64(infoInterval)
	if span := r.last - r.first; span/infoInterval > int64(maxInfoSamples+infoPerPoint*r.points) {
		step = span
	}
	for samples.Reset(); samples.Len() < maxInfoSamples && r.hasInfo; r.first = min(r.first+step, r.last) {
		samples.Append(r.first, 1)
		r.hasInfo = r.first < r.last
	}
}

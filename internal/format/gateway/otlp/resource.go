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

var jobLabel, instanceLabel = []byte(model.JobLabel), []byte(model.InstanceLabel)

// ownNamespaces are those of OpenTelemetry's semantic conventions for resources. Their attributes describe the
// sending program and its machine, and change with a restart or an upgrade, so they would cut every series in two.
var ownNamespaces = []string{
	"android", "app", "aws", "azure", "browser", "cicd", "cloud", "cloudfoundry", "container", "deployment", "device", "faas", "gcp",
	"heroku", "host", "k8s", "mainframe", "net", "network", "oci", "openshift", "os", "otel", "process", "server", "service",
	"telemetry", "url", "user_agent", "vcs", "webengine", "zos",
}

// isPromoted reports whether a resource's attribute labels all of its series. The id of a device is what tells meters apart.
func isPromoted(key []byte) bool {
	namespace, _, hasNamespace := bytes.Cut(key, []byte("."))
	return !hasNamespace || !slices.Contains(ownNamespaces, string(namespace)) || string(key) == "device.id"
}

// A resource is what the points of one ResourceMetrics message share.
type resource struct {
	job, instance []byte
	// promoted labels its points. described labels its target_info, and has all attributes but those in job and instance.
	promoted, described attributes
	hasInfo             bool

	// The kept points lie between first and last. takeInfo then moves first along.
	points      int
	first, last int64
}

// read fails only if the message is malformed.
func (r *resource) read(message []byte, names *namer) error {
	r.promoted.reset()
	r.described.reset()
	r.job, r.instance, r.hasInfo, r.points, r.first, r.last = nil, nil, false, 0, series.MaxTime, series.MinTime
	var namespace []byte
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
				if r.described.add(key, value, names); isPromoted(key) {
					r.promoted.add(key, value, names)
				}
			}
			r.promoted.err = cmp.Or(r.promoted.err, err)
		}
		if err := pairs.Err(); err != nil {
			return err
		}
	}
	if len(namespace)+len(r.job) > series.MaxLabelBytes {
		r.promoted.err = errLargeAttributes
	} else if len(namespace) > 0 && len(r.job) > 0 {
		r.job = slices.Concat(namespace, []byte("/"), r.job)
	}
	r.promoted.finish()
	r.described.finish()
	isIdentifying := func(a attribute) bool { return bytes.Equal(a.name, jobLabel) || bytes.Equal(a.name, instanceLabel) }
	r.hasInfo = r.hasInfo && (len(r.job)+len(r.instance) > 0 || slices.ContainsFunc(r.described.all, isIdentifying))
	return fields.Err()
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

package otlp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"

	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The fields of the three kinds of point. Those of a NumberDataPoint and a SummaryDataPoint are alike where they can be.
const (
	pointTime      = 3<<3 | protofield.Fixed64
	pointAttribute = 7<<3 | protofield.Bytes
	pointFlags     = 8<<3 | protofield.Varint

	numberAsDouble = 4<<3 | protofield.Fixed64
	numberAsInt    = 6<<3 | protofield.Fixed64

	pointCount = 4<<3 | protofield.Fixed64
	pointSum   = 5<<3 | protofield.Fixed64

	histogramCounts    = 6<<3 | protofield.Bytes
	histogramCount     = 6<<3 | protofield.Fixed64
	histogramBounds    = 7<<3 | protofield.Bytes
	histogramBound     = 7<<3 | protofield.Fixed64
	histogramAttribute = 9<<3 | protofield.Bytes
	histogramFlags     = 10<<3 | protofield.Varint

	summaryQuantile = 6<<3 | protofield.Bytes
	quantileRank    = 1<<3 | protofield.Fixed64
	quantileValue   = 2<<3 | protofield.Fixed64
)

const (
	// MaxBuckets limits the buckets of a histogram, and the quantiles of a summary.
	MaxBuckets = 2000
	// pointBytes bounds the memory of a point.
	pointBytes = 64 * MaxBuckets
)

var (
	errInexact     = errors.New("the integer has more digits than a float holds exactly")
	errNoTime      = errors.New("a point has no time")
	errNoValue     = errors.New("a point has no value")
	errManyBuckets = fmt.Errorf("a point has more than the limit of %d buckets or quantiles", MaxBuckets)
)

// A role says which of a point's series a sample belongs to.
type role uint8

const (
	asValue role = iota
	asSum
	asCount
	asBucket
	asQuantile
)

func (r role) suffix() string {
	return [...]string{asSum: "_sum", asCount: "_count", asBucket: "_bucket", asQuantile: ""}[r]
}

// label names the label that holds a sample's bound, if it has one.
func (r role) label() string {
	return [...]string{asBucket: model.BucketLabel, asQuantile: model.QuantileLabel}[r]
}

type sample struct {
	role         role
	bound, value float64
}

func (s sample) appendBound(dst []byte) []byte { return strconv.AppendFloat(dst, s.bound, 'f', -1, 64) }

// A point is one data point, as the samples that Prometheus makes of it.
type point struct {
	time    int64 // in milliseconds
	samples []sample

	counts, bounds []uint64 // a histogram's, as they are sent
}

// read takes a point of a metric of the given kind, or says why that cannot be kept. It passes labels each attribute.
func (p *point) read(message []byte, kind protofield.Tag, labels *labeller) error {
	p.samples = p.samples[:0]
	attributeTag, flagsTag := attributeTagOf(kind), pointFlags
	if kind == histogram {
		flagsTag = histogramFlags
	}
	var nanoseconds, flags, number uint64
	var numberTag protofield.Tag
	fields := protofield.Scan(message)
	for labels.beginPoint(); fields.Next(); {
		switch fields.Tag {
		case attributeTag:
			labels.offer(fields.Bytes)
		case pointTime:
			nanoseconds = fields.Number
		case numberAsDouble, numberAsInt:
			numberTag, number = fields.Tag, fields.Number
		case flagsTag:
			flags = fields.Number
		}
	}
	p.time = int64(nanoseconds / uint64(time.Millisecond))
	isStale := flags&uint64(metricspb.DataPointFlags_DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK) != 0
	err := fields.Err()
	switch {
	case err != nil:
	case nanoseconds == 0:
		err = errNoTime
	case kind == histogram:
		err = p.readHistogram(message)
	case kind == summary:
		err = p.readSummary(message)
	case isStale || numberTag == numberAsDouble:
		p.add(asValue, 0, math.Float64frombits(number))
	case numberTag != numberAsInt:
		err = errNoValue
	case !gateway.IsExact(gateway.Magnitude(int64(number))):
		err = errInexact
	default:
		p.add(asValue, 0, float64(int64(number)))
	}
	if isStale {
		for i := range p.samples {
			p.samples[i].value = math.Float64frombits(series.StaleNaN)
		}
	}
	return err
}

func attributeTagOf(kind protofield.Tag) protofield.Tag {
	if kind == histogram {
		return histogramAttribute
	}
	return pointAttribute
}

func (p *point) add(r role, bound, value float64) {
	p.samples = append(p.samples, sample{r, bound, value})
}

func (p *point) readHistogram(message []byte) (err error) {
	p.counts, p.bounds = p.counts[:0], p.bounds[:0]
	var count, total uint64
	hasSum := false
	fields := protofield.Scan(message)
	for err == nil && fields.Next() {
		switch fields.Tag {
		case pointCount:
			count = fields.Number
		case pointSum:
			total, hasSum = fields.Number, true
		case histogramCounts, histogramCount:
			p.counts, err = appendRepeated(p.counts, &fields)
		case histogramBounds, histogramBound:
			p.bounds, err = appendRepeated(p.bounds, &fields)
		}
	}
	if hasSum {
		p.add(asSum, 0, math.Float64frombits(total))
	}
	p.add(asCount, 0, float64(count))
	var below uint64
	for i := range min(len(p.counts), len(p.bounds)) {
		below += p.counts[i]
		if bound := math.Float64frombits(p.bounds[i]); !math.IsInf(bound, 1) {
			p.add(asBucket, bound, float64(below))
		}
	}
	p.add(asBucket, math.Inf(1), float64(count))
	return err
}

// appendRepeated appends the numbers of a repeated field of 64 bits, which may be packed.
func appendRepeated(list []uint64, field *protofield.Scanner) ([]uint64, error) {
	const size = 8
	packed := field.Bytes
	if field.Tag&7 == protofield.Fixed64 {
		packed = binary.LittleEndian.AppendUint64(make([]byte, 0, size), field.Number)
	}
	switch {
	case len(packed)%size != 0:
		return list, protofield.ErrMalformed
	case len(list)+len(packed)/size > MaxBuckets:
		return list, errManyBuckets
	}
	for ; len(packed) > 0; packed = packed[size:] {
		list = append(list, binary.LittleEndian.Uint64(packed))
	}
	return list, nil
}

func (p *point) readSummary(message []byte) (err error) {
	p.add(asSum, 0, 0)
	p.add(asCount, 0, 0)
	fields := protofield.Scan(message)
	for err == nil && fields.Next() {
		switch fields.Tag {
		case pointSum:
			p.samples[0].value = math.Float64frombits(fields.Number)
		case pointCount:
			p.samples[1].value = float64(fields.Number)
		case summaryQuantile:
			err = p.readQuantile(fields.Bytes)
		}
	}
	return err
}

func (p *point) readQuantile(message []byte) error {
	if len(p.samples) >= 2+MaxBuckets {
		return errManyBuckets
	}
	var rank, value uint64
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case quantileRank:
			rank = fields.Number
		case quantileValue:
			value = fields.Number
		}
	}
	p.add(asQuantile, math.Float64frombits(rank), math.Float64frombits(value))
	return fields.Err()
}

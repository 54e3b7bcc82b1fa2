package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// Series are placed on shards by hash, and thinned by another, so a few thinned
// shards are a uniform sample of a result, however skewed its labels are.
const (
	firstShards = 8
	// firstThin is the sample that the store lists without visiting the other series.
	firstThin = piece.SampleThin
	// keysPerPart makes a part's size good to about 5%.
	keysPerPart = 500
	// sampleBytes bounds the keys that a survey keeps.
	sampleBytes = 1 << 20
)

func (s *server) serveSurvey(w http.ResponseWriter, r *http.Request) error {
	form, err := params.Read(w, r, s.Ledger)
	if err != nil {
		return err
	}
	defer form.Release()
	req, err := form.ExportRequest(s.Topology)
	if err != nil {
		return err
	}
	parts, err := strconv.Atoi(cmp.Or(form.Get("parts"), "1"))
	if err != nil || parts < 1 || parts > result.MaxParts {
		return fault.New(fault.BadRequest, "parts must be a number from 1 to %d", result.MaxParts)
	}

	var survey result.Survey
	who := query.Client{Address: r.RemoteAddr, Purpose: "survey", Overhead: 2 * sampleBytes}
	out := respond.NewWriter(w)
	s.setHeaders(w, "application/json")
	space := func() { // JSON may begin with any number of them; writing fails only if the client is gone
		_, _ = io.WriteString(out, " ")
		_ = out.Flush()
	}
	newHeartbeat(w, r, space).during(func() { survey, err = s.survey(r.Context(), req, who, parts) })
	switch {
	case err == nil:
		_ = json.NewEncoder(out).Encode(survey)
	case out.Written() == 0:
		return cmp.Or(context.Cause(r.Context()), err)
	default:
		_, _ = out.Write(result.ErrorLine(cmp.Or(context.Cause(r.Context()), err)))
	}
	return nil
}

// survey takes a thin sample of req's keys, and a denser one if that proves too small.
func (s *server) survey(ctx context.Context, req stream.Request, who query.Client, parts int) (result.Survey, error) {
	all := req.Shards
	if all == nil {
		all = s.Topology.AllShards()
	}
	shards, thin := min(firstShards, len(all)), firstThin
	if req.Query == "" {
		req.Content, req.Step, req.Agg = stream.Keys, 0, ""
	} else {
		// A query's series are known only once it has run, so it runs whole, for its last step.
		req.Start, shards, thin = req.End-(req.End-req.Start)%req.Step, len(all), 1
	}
	if req.AllowPartial { // then the other shards will do as a sample
		req.ShardWait = min(req.ShardWait, time.Second)
	}
	wanted := min(max(parts, 4), 64) * keysPerPart
	for {
		req.Shards, req.Thin = spread(all, shards), thin
		sample, err := s.sampleKeys(ctx, req, who)
		if err != nil {
			return result.Survey{}, err
		}
		whole := thin == 1 && shards == len(all)
		if whole || sample.seen >= wanted/2 {
			return result.Survey{
				Cluster: s.Topology.Cluster, Shards: req.Shards, Borders: sample.borders(parts),
				Exact:  whole && sample.gaps == 0,
				Series: int64(sample.seen) * int64(thin) * int64(len(all)) / int64(max(shards-sample.gaps, 1)),
			}, nil
		}
		// The sample grows first by thinning less, which costs no further scans, and only then by more shards.
		more := wanted/(sample.seen+1) + 1
		shards, thin = min(shards*max(more/thin, 1), len(all)), max(thin/more, 1)
	}
}

// spread picks n of shards, evenly, so that they sit under different servers.
func spread(shards []int, n int) []int {
	picked := make([]int, n)
	for i := range picked {
		picked[i] = shards[i*len(shards)/n]
	}
	return picked
}

func (s *server) sampleKeys(ctx context.Context, req stream.Request, who query.Client) (*keySample, error) {
	sample := &keySample{stride: 1}
	source, err := s.open(ctx, req, who)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	for record, err := range backend.Records(ctx, source) {
		switch {
		case err != nil:
			return nil, err
		case record.Kind() == stream.Name, record.Kind() == stream.Piece:
			sample.add(record.Key())
		case record.Kind() == stream.Gap:
			sample.gaps++
		}
	}
	return sample, nil
}

// A keySample keeps every stride-th key of a sorted stream, and doubles the
// stride whenever they take more than sampleBytes.
type keySample struct {
	keys                []series.Key
	seen, stride, bytes int
	gaps                int // shards that were missing
}

func (k *keySample) add(key series.Key) {
	const sliceBytes = 24
	k.seen++
	if (k.seen-1)%k.stride != 0 {
		return
	}
	k.keys, k.bytes = append(k.keys, bytes.Clone(key)), k.bytes+sliceBytes+len(key)
	for k.bytes > sampleBytes {
		kept := k.keys[:0]
		k.stride, k.bytes = 2*k.stride, 0
		for i := 0; i < len(k.keys); i += 2 {
			kept, k.bytes = append(kept, k.keys[i]), k.bytes+sliceBytes+len(k.keys[i])
		}
		clear(k.keys[len(kept):])
		k.keys = kept
	}
}

func (k *keySample) borders(parts int) []series.Key {
	keys := k.keys
	if len(keys) == 0 { // any key cuts an empty result
		keys = []series.Key{series.AppendField(series.AppendField(nil, "__name__"), "m")}
	}
	borders := make([]series.Key, parts-1)
	for i := range borders {
		borders[i] = keys[((i+1)*len(keys)-1)/parts]
	}
	return borders
}

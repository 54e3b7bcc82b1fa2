package export

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// Series are placed on shards by hash, and thinned by another, so a few thinned shards are a uniform sample of a
// result, however skewed its labels are. Where a label places them, it takes all shards, thinned all the more.
const (
	firstShards = 8
	// firstThin is the sample that the store lists without visiting the other series.
	firstThin = piece.SampleThin
	// keysPerPart makes a part's size good to about 5%.
	keysPerPart = 500
	// A query's last step stands for all, unless they have no more than surveyedPoints together.
	surveyedPoints = 4 << 20

	// Some of the sampled series are read for their last weighedTime, to learn their sizes. From a cold disk, a series
	// alone costs many times its share of an export, so they are one in weighedShare of the result, within limits.
	weighedShare              = 128
	leastWeighed, mostWeighed = 256, 4096
	weighedTime               = 24 * time.Hour
	// pieceBytes is about what a piece takes on the wire beside its chunk, with a key much like the one before.
	pieceBytes = 24
	// refineTimeout gives up on those sizes, or on a query's other steps.
	refineTimeout = 5 * time.Second
)

func (s *server) serveSurvey(w http.ResponseWriter, r *http.Request, form *params.Form, q question) error {
	parts, err := strconv.Atoi(cmp.Or(form.Get("parts"), "1"))
	if err != nil || parts < 1 || parts > result.MaxParts {
		return fault.New(fault.BadRequest, "parts must be a number from 1 to %d", result.MaxParts)
	}

	by := cmp.Or(result.Measure(form.Get("by")), result.BySeries)
	if by != result.BySeries && by != result.ByBytes && by != result.ByWork {
		return fault.New(fault.BadRequest, "by is %.64q, and not series, bytes or work", by)
	}
	if q.req.Thin > 1 {
		return fault.New(fault.BadRequest, "a survey chooses its own sample, and takes no thin")
	}
	if err := form.RefuseUnread(); err != nil {
		return err
	}

	who := q.client("survey")
	who.Overhead = 3 * sampleBytes
	account := flow.NewAccount(s.Ledger.Empty(flow.Large))
	defer account.Close()
	surveyor := surveyor{server: s, who: who, account: account, combines: q.plan != nil && q.plan.CombinesSeries()}
	s.setHeaders(w, "application/json")
	return AnswerJSON(w, r, func() (any, error) { return surveyor.survey(r.Context(), q.req, parts, by) })
}

// A surveyor samples one result.
type surveyor struct {
	server *server
	who    query.Client
	// account holds the final sample, which outlasts its query until the client has read the answer.
	account *flow.Account
	// combines says that the result's series are known only once its query has read all shards.
	combines bool
}

// survey takes a thin sample of req's keys, and a denser one if that proves too small.
func (s surveyor) survey(ctx context.Context, req stream.Query, parts int, by result.Measure) (result.Survey, error) {
	cluster, all := s.server.clusterOf(req), req.Shards
	if all == nil {
		all = cluster.AllShards()
	}
	shards, thin := min(firstShards, len(all)), firstThin
	switch {
	case s.combines:
		shards, thin = len(all), 1
	case cluster.ShardBy != "":
		shards, thin = len(all), firstThin*max(len(all)/firstShards, 1)
	}
	// A step's look-back can reach series without a sample in the range, and can miss others.
	looksBack := req.PromQL == "" && req.Step != 0 && req.Agg.LooksBack()
	if req.PromQL == "" {
		req.Step, req.Months, req.Agg = 0, 0, ""
	}
	req.LastStepOnly = req.PromQL != ""
	if req.AllowPartial { // then the other shards will do as a sample
		req.ShardWait = min(req.ShardWait, time.Second)
	}
	wanted := min(max(parts, 4), 64) * keysPerPart
	for {
		req.Shards, req.Thin = spread(all, shards), thin
		sample, err := s.sampleKeys(ctx, req)
		if err != nil {
			return result.Survey{}, err
		}
		whole := thin == 1 && shards == len(all)
		exact := whole && !req.LastStepOnly
		if whole && !exact {
			sample, exact = s.sampleAllSteps(ctx, req, sample)
		}
		if whole || sample.seen >= wanted/2 {
			if err := s.account.Require(sample.answerBytes()); err != nil {
				return result.Survey{}, err
			}
			found := int64(sample.seen) * int64(thin)
			total := found * int64(len(all)) / int64(max(shards-sample.gaps, 1))
			if by != result.BySeries && parts > 1 && req.PromQL == "" { // a query's series have the same steps
				s.weigh(ctx, req, sample, by, total)
			}
			flow.ShrinkBuffers(ctx, 0) // the account covers what is left
			return result.Survey{
				Cluster: cluster.Cluster, Shards: req.Shards, ShardCount: cluster.GrownTo(), SeriesOnShards: found, Borders: sample.borders(parts),
				Exact: exact && !looksBack && sample.gaps == 0 && !sample.isUnconfirmed, Series: total, Separable: !s.combines,
			}, nil
		}
		// The sample grows first by thinning less, which costs no further scans, and only then by more shards.
		more := wanted/(sample.seen+1) + 1
		shards, thin = min(shards*max(more/thin, 1), len(all)), max(thin/more, 1)
		if thin > firstThin {
			thin -= thin % firstThin
		}
	}
}

// sampleAllSteps improves on the sample of a query's last step, which lacks the series that ended earlier,
// if that looks cheap and proves to be. What a query that combines series reads cannot be told from its result.
func (s surveyor) sampleAllSteps(ctx context.Context, req stream.Query, last *keySample) (_ *keySample, ok bool) {
	if last.seen > 0 && (s.combines || (req.End-req.Start)/req.Step > surveyedPoints/int64(last.seen)) {
		return last, false
	}
	ctx, cancel := context.WithTimeout(ctx, refineTimeout)
	defer cancel()
	req.LastStepOnly = false
	all, err := s.sampleKeys(ctx, req)
	if err != nil {
		return last, false
	}
	return all, true
}

// spread picks n of shards, evenly, so that they sit under different servers.
func spread(shards []int, n int) []int {
	picked := make([]int, n)
	for i := range picked {
		picked[i] = shards[i*len(shards)/n]
	}
	return picked
}

func (s surveyor) sampleKeys(ctx context.Context, req stream.Query) (*keySample, error) {
	if req.PromQL == "" {
		req.Content = stream.Keys
	}
	sample := &keySample{stride: 1}
	var last series.Key
	return sample, s.read(ctx, req, func(record stream.Record) {
		switch record.Kind() {
		case stream.Name, stream.Piece:
			if !bytes.Equal(record.Key(), last) {
				sample.add(record.Key())
				last = append(last[:0], record.Key()...)
			}
		case stream.Gap:
			sample.gaps++
		case stream.Unconfirmed:
			sample.isUnconfirmed = true
		}
	})
}

// weigh reads some of the series that req has sampled from so many, and gives the sample their sizes.
// Any borders give the same export, so a failure only leaves the sample as it is.
func (s surveyor) weigh(ctx context.Context, req stream.Query, sample *keySample, by result.Measure, total int64) {
	ctx, cancel := context.WithTimeout(ctx, refineTimeout)
	defer cancel()
	days := max((float64(req.End)-float64(req.Start))/float64(weighedTime.Milliseconds()), 1)
	req.Thin *= sample.seen/int(min(max(float64(total)*days/weighedShare, leastWeighed), mostWeighed)) + 1
	if req.End-req.Start > 2*weighedTime.Milliseconds() {
		recent := req
		recent.End = max(req.Start, min(req.End, time.Now().UnixMilli()))
		recent.Start = max(req.Start, recent.End-weighedTime.Milliseconds())
		sample.weights = s.weights(ctx, recent, sample.keys, by)
	}
	if sample.weights == nil { // the range is short, or its series ended earlier
		sample.weights = s.weights(ctx, req, sample.keys, by)
	}
}

func (s surveyor) weights(ctx context.Context, req stream.Query, keys []series.Key, by result.Measure) []int64 {
	scale := newScale(keys)
	err := s.read(ctx, req, func(record stream.Record) {
		if record.Kind() != stream.Piece {
			return
		}
		weight := len(record.Chunk()) + pieceBytes
		if by == result.ByWork {
			weight += record.Summary().Count / 2
		}
		scale.add(record.Key(), weight)
	})
	if err != nil {
		return nil
	}
	return scale.weights()
}

func (s surveyor) read(ctx context.Context, req stream.Query, visit func(stream.Record)) error {
	who := s.who
	who.Task = req.PromQL == "" && len(req.Shards) <= firstShards // a whole job waits for these few
	source, err := s.server.open(ctx, req, who)
	if err != nil {
		return err
	}
	defer source.Close()
	for record, err := range backend.Records(ctx, source) {
		if err != nil {
			return err
		}
		visit(record)
	}
	return nil
}

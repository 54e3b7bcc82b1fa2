// Package upload sends samples to a cluster, for imports and restores, and says what became of them.
//
// A request is repeated for as long as the cluster asks for that, which is harmless:
//
//	answer, err := upload.Post(ctx, cluster, replace, writeproto.RelabelNever, request)
package upload

import (
	"context"
	"errors"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// An Answer counts samples by what the cluster said about them.
type Answer struct {
	// Saved counts the samples that the cluster confirmed.
	Saved int64
	// Unconfirmed counts those that got no answer, which may or may not be saved.
	Unconfirmed int64
	// Expired counts those that the cluster skipped for being older than Cutoff, in milliseconds.
	Expired, Cutoff int64
}

// Add adds the counts of another answer.
func (a *Answer) Add(other Answer) {
	a.Saved += other.Saved
	a.Unconfirmed += other.Unconfirmed
	a.Expired += other.Expired
	a.Cutoff = max(a.Cutoff, other.Cutoff)
}

// Post sends one request, again while the cluster asks for that, and says what became of its samples.
func Post(ctx context.Context, cluster *fetch.Client, replace bool, relabel writeproto.Relabel, request *writeproto.Encoder) (Answer, error) {
	sent := int64(request.Samples())
	path := writeproto.Path
	if replace {
		path = writeproto.ReplacePath
	}
	err := cluster.PostSamples(ctx, path, request.Version(), relabel, request.AppendBody(nil))
	if err == nil {
		return Answer{Saved: sent}, nil
	}
	refusal, ok := errors.AsType[*fetch.StatusError](err)
	if !ok || refusal.Status/100 != 4 {
		return Answer{Unconfirmed: sent}, err
	}
	number := func(header string) int64 {
		n, _ := strconv.ParseInt(refusal.Header.Get(header), 10, 64) // a header that is missing counts nothing
		return n
	}
	answer := Answer{
		Saved:   number(writeproto.WrittenHeader),
		Expired: number(writeproto.ExpiredHeader),
		Cutoff:  number(writeproto.EarliestHeader),
	}
	// A backup's oldest samples expire while it lies on the shelf, and must not stop its restore.
	if answer.Expired > 0 && answer.Saved+answer.Expired == sent {
		return answer, nil
	}
	return answer, err
}

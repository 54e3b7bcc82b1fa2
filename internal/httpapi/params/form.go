package params

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

const (
	// MaxFormBytes limits a request's parameters, as they are encoded.
	MaxFormBytes = 1 << 20
	// BodyLimit is how long a client may take to send a request's body.
	BodyLimit = 30 * time.Second

	// formCopies is how many copies of the parameters parsing them makes, and keptCopies how many stay: as sent, and unescaped.
	formCopies, keptCopies = 4, 2
	// entryBytes is what a parameter takes in a map, and in lists of the names. A connection's slot covers fewEntries.
	entryBytes, fewEntries = 256, 32
	// formWait is how long reading or parsing large parameters queues for memory.
	formWait = 3 * time.Second
)

// A Form is a request's parameters. The memory of whatever it parses stays reserved until the flow.Request ends.
type Form struct {
	values url.Values
	// declared has the names that the endpoint has read, and whether each may repeat.
	declared map[string]bool
	// unreadable is set if values may lack a parameter of the scope.
	unreadable error
	// relayed is the scope that another node has passed on with the parameters. scope is what Scope has found.
	// Each is the zero Scope until there is one.
	relayed, scope selector.Scope

	ctx    context.Context // of the request
	ledger *flow.Ledger
	memory *flow.Reservation // of the parameters, unless Read has passed them to the request
	// keptBytes is the part of memory that the parameters need once they are read.
	keptBytes int64
}

// reserve takes memory for a step of reading a request. Ordinary ones need little, and pass the queue.
func reserve(ctx context.Context, ledger *flow.Ledger, pool flow.Pool, bytes int64) (*flow.Reservation, error) {
	if bytes <= ledger.Own(pool)/4 {
		if memory, err := ledger.Reserve(pool, bytes); err == nil {
			return memory, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, formWait)
	defer cancel()
	return ledger.Await(ctx, pool, bytes)
}

// reserve takes memory for a step of parsing f's parameters.
func (f *Form) reserve(bytes int64) (*flow.Reservation, error) {
	return reserve(f.ctx, f.ledger, flow.Small, bytes)
}

// reserveEntries notes the size of f's text, and adds to its memory what so many parameters take beside that.
func (f *Form) reserveEntries(textBytes, count int) error {
	f.keptBytes = keptCopies * int64(textBytes)
	if count <= fewEntries {
		return nil
	}
	f.keptBytes += entryBytes * int64(count)
	return f.memory.Resize(f.memory.Bytes() + entryBytes*int64(count))
}

// hold reserves memory until the request ends.
func (f *Form) hold(bytes int64) error {
	if bytes == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(f.ctx, formWait)
	defer cancel()
	return f.ledger.Hold(ctx, bytes)
}

// Read reads r's parameters from its URL and its body. Their memory stays reserved until the request ends.
func Read(w http.ResponseWriter, r *http.Request, ledger *flow.Ledger) (*Form, error) {
	f, err := ReadUpTo(MaxFormBytes, w, r, ledger)
	if err != nil {
		return nil, err
	}
	defer f.Release()
	if err := f.hold(f.keptBytes); err != nil {
		return nil, err
	}
	return f, nil
}

// ReadUpTo is Read for the messages that keep a job going, which must not wait behind queries. The caller releases the Form,
// and reserves what it keeps of it. A body of unknown length is limited to MaxFormBytes, whatever the limit.
func ReadUpTo(limit int64, w http.ResponseWriter, r *http.Request, ledger *flow.Ledger) (*Form, error) {
	body := r.ContentLength
	if size := max(body, 0) + int64(len(r.URL.RawQuery)); size > limit {
		return nil, badRequest("the parameters take %d bytes; the limit is %d", size, limit)
	}
	if body < 0 {
		body = MaxFormBytes
	}
	f := &Form{ctx: r.Context(), ledger: ledger}
	var err error
	if f.memory, err = reserve(f.ctx, ledger, flow.Forms, formCopies*(body+int64(len(r.URL.RawQuery)))); err != nil {
		return nil, err
	}

	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(BodyLimit)) // a closed connection fails the read
	r.Body = http.MaxBytesReader(w, r.Body, body)
	if f.values, err = readValues(r, f.reserveEntries); err != nil {
		f.Release()
		if _, ok := errors.AsType[*fault.Error](err); ok {
			return nil, err
		}
		if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
			return nil, badRequest("the parameters take more than the limit of %d bytes", MaxFormBytes)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, fault.New(fault.Unavailable, "the parameters came too slowly; send them again")
		}
		return nil, badRequest("reading the parameters: %v", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	ledger.Identify(r.Context(), f.content(r.URL.Path)...)
	return f, nil
}

// FromValues is ReadUpTo for parameters that came in a call from another node, which has found its client to have the given scope.
func FromValues(ctx context.Context, values url.Values, scope selector.Scope, ledger *flow.Ledger) (f *Form, err error) {
	f = &Form{values: values, relayed: scope, ctx: ctx, ledger: ledger}
	f.memory, err = ledger.Reserve(flow.Forms, formCopies*int64(len(values.Encode())))
	return f, err
}

// content returns all that tells f's request from another. With any parameter
// left out, a newcomer that differed only there would take a refused request's place.
func (f *Form) content(path string) []string {
	content := []string{path}
	for _, name := range slices.Sorted(maps.Keys(f.values)) {
		content = append(append(content, name), f.values[name]...)
	}
	return content
}

// Bytes returns the memory that a Form of ReadUpTo or FromValues holds. A caller that outlives Release counts it as its own.
func (f *Form) Bytes() int64 { return f.memory.Bytes() }

// Release gives f's reservation back. It may be called again.
func (f *Form) Release() { f.memory.Release() }

// Selectors parses the match[] parameters, of which there may be none, and narrows them to the request's Scope.
func (f *Form) Selectors() ([]selector.Selector, error) {
	memory, err := f.reserveParser(f.All("match[]"), lexed.checkAsSelectors)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	asked, err := selector.Unlimited().Parse(f.All("match[]")...)
	if err != nil {
		return nil, err
	}
	return f.Narrow(asked...)
}

// Plan compiles a request with a Query or a Step within the request's Scope, and sets req.Selectors to those that it reads.
func (f *Form) Plan(req *stream.Query) (*promql.Plan, error) {
	scope, err := f.Scope()
	if err != nil {
		return nil, err
	}
	memory, err := f.reserveParser([]string{req.PromQL}, lexed.checkAsQuery)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	plan, err := promql.Compile(*req, scope)
	if err == nil {
		err = checkNarrowed(scope, plan.SelectorsSize())
	}
	if err == nil {
		err = f.hold(int64(plan.Zone.Bytes()) + narrowedBytes(scope, plan.SelectorsSize()))
	}
	if err != nil {
		return nil, err
	}
	req.Selectors = plan.Selectors()
	return plan, nil
}

// Duration returns the named parameter, or otherwise if it is absent.
func (f *Form) Duration(name string, otherwise time.Duration) (time.Duration, error) {
	if f.Get(name) == "" {
		return otherwise, nil
	}
	d, err := ParseDuration(f.Get(name))
	if err != nil {
		return 0, badRequest("%s: %v", name, err)
	}
	return d, nil
}

// Time returns the named parameter in Unix milliseconds, or otherwise if it is absent.
func (f *Form) Time(name string, otherwise int64) (int64, error) {
	if f.Get(name) == "" {
		return otherwise, nil
	}
	t, err := ParseTime(f.Get(name))
	if err != nil {
		return 0, badRequest("%s: %v", name, err)
	}
	return t, nil
}

func badRequest(format string, args ...any) error {
	return fault.New(fault.BadRequest, format, args...)
}

// Encode returns all parameters in one text, which is the same for equal forms.
func (f *Form) Encode() string { return f.values.Encode() }

package ingest

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/gateway/influx"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
)

// influxVersion is the first release of InfluxDB that has both write endpoints. Clients choose their calls by it.
const influxVersion = "1.8.0"

func (s *server) registerInflux(mux *route.Mux) {
	mux.Handle("POST /write", route.Write, influxHandler(s.serveLines))
	mux.Handle("POST /api/v2/write", route.Write, influxHandler(s.serveLines))
	mux.Handle("GET /ping", route.Greet, influxHandler(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
	}))
	mux.Handle("GET /health", route.Greet, influxHandler(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"name":"sluice","message":"ready for writes","status":"pass","checks":[],"version":"`+influxVersion+`"}`+"\n")
	}))
}

// An influxHandler answers as InfluxDB does.
type influxHandler http.HandlerFunc

func (h influxHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Influxdb-Version", influxVersion)
	h(w, r)
}

// Refuse implements route.Refuser.
func (influxHandler) Refuse(w http.ResponseWriter, _ *http.Request, err *fault.Error) {
	respond.ErrorAs(w, err, influxError(respond.StatusOf(err), err))
}

// influxError returns a body that the clients of both versions can read: 1 takes error, and 2 takes code and message.
func influxError(status int, err error) map[string]string {
	codes := map[int]string{
		http.StatusBadRequest: "invalid", http.StatusUnauthorized: "unauthorized", http.StatusForbidden: "forbidden",
		http.StatusRequestEntityTooLarge: "request too large", http.StatusUnsupportedMediaType: "unsupported media type",
	}
	return map[string]string{"code": cmp.Or(codes[status], "unavailable"), "error": err.Error(), "message": err.Error()}
}

func (s *server) serveLines(w http.ResponseWriter, r *http.Request) {
	var tally receipt
	reader := body.NewReader(w, r)
	format, err := readLineOptions(params.OfURL(r).AllowExtraLabels(), &tally)
	if err == nil {
		err = s.write(r, reader, format, &tally)
	}
	err = cmp.Or(err, tally.err())
	status := statusOf(err)
	if s.conclude(w, r, reader, influxEndpoint, &tally, status, err); err == nil {
		w.WriteHeader(status)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(influxError(status, err)) // fails only if the client is gone
}

// defaultPolicy is the retention policy that InfluxDB takes for a write that names none.
const defaultPolicy = "autogen"

// readLineOptions lets InfluxDB's other parameters pass, such as consistency. Like InfluxDB 1.8, a cluster has one
// organization, whatever org says.
func readLineOptions(form *params.Form, tally *receipt) (f lineProtocol, err error) {
	f.Now, f.Database = time.Now().UnixMilli(), []byte(cmp.Or(form.Get("db"), form.Get("bucket")))
	if policy := form.Get("rp"); policy != defaultPolicy {
		f.Policy = []byte(policy)
	}
	if bucket := form.Get("bucket"); bucket != "" && bucket != string(f.Database) {
		return f, fault.New(fault.BadRequest, "db is %.64q, but bucket is %.64q; give one of them", f.Database, bucket)
	}
	if f.Precision, err = influx.ParsePrecision(form.Get("precision")); err != nil {
		return f, fault.New(fault.BadRequest, "%v", err)
	}
	if tally.ignoresText, err = strconv.ParseBool(cmp.Or(form.Get("ignore_text"), "false")); err != nil {
		return f, fault.New(fault.BadRequest, "ignore_text is %.64q, and not true or false", form.Get("ignore_text"))
	}
	return f, form.RefuseMisplaced()
}

// lineProtocol is the format of one request in InfluxDB's line protocol.
type lineProtocol struct{ influx.Options }

func (lineProtocol) begin(reader *body.Reader, ledger *flow.Ledger, l limits) (*body.Encoded, error) {
	return body.ReadGzip(reader, ledger, l.wholeBody, l.message)
}

func (lineProtocol) decodingBytes(messageBytes int) int64 { return influx.DecoderBytes(messageBytes) }

func (lineProtocol) savingBytes(messageBytes int) int64 {
	return leastSavingBytes + 16*int64(messageBytes) // a line's fields share its tags
}

func (f lineProtocol) open(content []byte) (decoder, error) {
	return influx.NewDecoder(content, f.Options).Next, nil
}

package bench

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A peer is another system that takes remote write, and its ways to export.
type peer struct {
	name   string // as in the figures
	deploy func(dir string, addresses []string) deployment
	// loadMinutes is how far a series may run ahead of the others while it is loaded.
	loadMinutes int64
	// These endpoints, if it has them, make loaded data visible, and put it into its best form.
	flush, compact string
	formats        map[string]peerFormat
}

// single returns the deployment of one process.
func single(address string, command ...string) deployment {
	return deployment{[]peerProcess{{command, address, true}}, "http://" + address, "http://" + address}
}

type peerFormat struct {
	// request asks for the dataset's day: all of it, or the plans that a regular expression picks.
	request func(data *dataset, plans string) fetch.Request
	count   func(io.Reader) (samples int64, err error)
}

// These flags lift the limits that a benchmark would meet. Versions 1.79 to 1.159 know them.
var (
	victoriaStorageFlags = []string{"-retentionPeriod=100y", "-search.maxUniqueTimeseries=5000000"}
	victoriaSelectFlags  = []string{
		"-search.maxQueueDuration=2m", "-search.maxQueryDuration=2m", "-search.maxSamplesPerQuery=0",
		"-search.maxPointsPerTimeseries=10000000", "-envflag.enable",
	}
)

// victoriaEnvironment lifts a limit whose flag the older versions would refuse.
const victoriaEnvironment = "search_maxPointsSubqueryPerTimeseries=10000000"

// victoriaMetrics is the single-node server.
func victoriaMetrics() peer {
	at := func(path, columns string) func(*dataset, string) fetch.Request {
		return func(data *dataset, plans string) fetch.Request {
			match := fmt.Sprintf("{source=%q}", data.source)
			if plans != "" {
				match = fmt.Sprintf("{plan=~%q}", plans)
			}
			values := url.Values{"match[]": {match}, "start": {moment(data.start)}, "end": {moment(data.end)}}
			if columns != "" {
				values.Set("format", columns)
			}
			return fetch.Form(path, values)
		}
	}
	const columns = "__name__,device,feeder,phase,plan,region,source,vendor,__timestamp__:unix_ms,__value__"
	return peer{
		name: "victoria_metrics",
		deploy: func(dir string, addresses []string) deployment {
			command := []string{"victoria-metrics", "-storageDataPath", dir, "-httpListenAddr", addresses[0], "-search.maxConcurrentRequests=64"}
			return single(addresses[0], slices.Concat(command, victoriaStorageFlags, victoriaSelectFlags)...)
		},
		loadMinutes: dayMinutes, flush: "/internal/force_flush", compact: "/internal/force_merge",
		formats: map[string]peerFormat{
			"none":   {at("/api/v1/export/native", ""), countNativeBlocks},
			"ndjson": {at("/api/v1/export", ""), countJSONLines},
			"csv":    {at("/api/v1/export/csv", columns), countLines},
		},
	}
}

// victoriaCluster is VictoriaMetrics's cluster, with a copy of all data on each of three storage nodes.
func victoriaCluster() peer {
	p := victoriaMetrics()
	p.name, p.formats = "victoria_cluster", nil
	p.deploy = func(dir string, addresses []string) (d deployment) {
		const copies, dedup, uncompressed = "-replicationFactor=3", "-dedup.minScrapeInterval=1ms", "-rpc.disableCompression"
		insert := []string{"vminsert", "-httpListenAddr", addresses[0], copies, uncompressed}
		query := []string{"vmselect", "-httpListenAddr", addresses[1], copies, dedup, "-cacheDataPath", filepath.Join(dir, "select")}
		for i := range 3 {
			own := addresses[2+3*i:]
			insert, query = append(insert, "-storageNode", own[1]), append(query, "-storageNode", own[2])
			d.processes = append(d.processes, peerProcess{append([]string{
				"vmstorage", "-storageDataPath", filepath.Join(dir, strconv.Itoa(i)), dedup, uncompressed,
				"-httpListenAddr", own[0], "-vminsertAddr", own[1], "-vmselectAddr", own[2], "-storage.vminsertConnsShutdownDuration=0",
			}, victoriaStorageFlags...), own[0], true})
		}
		d.processes = append(d.processes, peerProcess{insert, addresses[0], false}, peerProcess{append(query, victoriaSelectFlags...), addresses[1], false})
		d.writeURL, d.readURL = "http://"+addresses[0]+"/insert/0/prometheus", "http://"+addresses[1]+"/select/0/prometheus"
		return d
	}
	return p
}

func prometheus() peer {
	return peer{
		name: "prometheus",
		deploy: func(dir string, addresses []string) deployment {
			return single(addresses[0],
				"prometheus", "--storage.tsdb.path", dir, "--web.listen-address", addresses[0], "--config.file", os.DevNull,
				"--web.enable-remote-write-receiver", "--storage.tsdb.retention.time", "100y",
				"--storage.remote.read-sample-limit", "0", "--storage.remote.read-concurrent-limit", "64",
			)
		},
		loadMinutes: 30, // it refuses samples that are an hour behind its newest
		formats:     map[string]peerFormat{"none": {remoteRead, countChunkFrames}},
	}
}

func remoteRead(data *dataset, plans string) fetch.Request {
	matcher := &prompb.LabelMatcher{Name: "source", Value: data.source}
	if plans != "" {
		matcher = &prompb.LabelMatcher{Type: prompb.LabelMatcher_RE, Name: "plan", Value: plans}
	}
	message, _ := (&prompb.ReadRequest{ // a message without unknown fields always marshals
		Queries:               []*prompb.Query{{StartTimestampMs: data.start, EndTimestampMs: data.end, Matchers: []*prompb.LabelMatcher{matcher}}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
	}).Marshal()
	return fetch.Request{Method: http.MethodPost, Path: "/api/v1/read", Body: snappy.Encode(nil, message)}
}

// maxPeerMessage bounds one line, block or frame of a peer's response.
const maxPeerMessage = 4 << 20

var errPeerFormat = errors.New("the response is not in the expected format")

// countMessages adds up count over the messages that split cuts a response into.
func countMessages(body io.Reader, split bufio.SplitFunc, count func([]byte) (int64, error)) (total int64, err error) {
	scanner := bufio.NewScanner(body)
	scanner.Buffer(make([]byte, maxPeerMessage), maxPeerMessage)
	scanner.Split(split)
	for scanner.Scan() {
		n, err := count(scanner.Bytes())
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, scanner.Err()
}

// prefixed splits messages that follow a header, which gives its own size and the message's.
func prefixed(header func([]byte) (size int, message uint64)) bufio.SplitFunc {
	return func(data []byte, atEOF bool) (int, []byte, error) {
		if size, message := header(data); size > 0 && size <= len(data) && message <= uint64(len(data)-size) {
			return size + int(message), data[size:][:message], nil
		}
		if atEOF && len(data) > 0 {
			return 0, nil, io.ErrUnexpectedEOF
		}
		return 0, nil, nil
	}
}

func countLines(body io.Reader) (int64, error) {
	return countMessages(body, bufio.ScanLines, func([]byte) (int64, error) { return 1, nil })
}

// countJSONLines counts the elements of the last array of each line, its timestamps.
func countJSONLines(body io.Reader) (int64, error) {
	return countMessages(body, bufio.ScanLines, func(line []byte) (int64, error) {
		_, times, ok := bytes.Cut(line, []byte(`],"timestamps":[`))
		if !ok {
			return 0, errPeerFormat
		}
		return 1 + int64(bytes.Count(times, []byte(","))), nil
	})
}

// countChunkFrames reads frames of a length, a CRC and a message. Each chunk in them starts with its count.
func countChunkFrames(body io.Reader) (int64, error) {
	split := prefixed(func(data []byte) (int, uint64) {
		length, size := binary.Uvarint(data)
		if size <= 0 {
			return 0, 0
		}
		return size + 4, length
	})
	return countMessages(body, split, func(message []byte) (samples int64, err error) {
		var frame prompb.ChunkedReadResponse
		if err := frame.Unmarshal(message); err != nil {
			return 0, err
		}
		for _, s := range frame.ChunkedSeries {
			for _, c := range s.Chunks {
				if len(c.Data) < 2 {
					return 0, errPeerFormat
				}
				samples += int64(binary.BigEndian.Uint16(c.Data))
			}
		}
		return samples, nil
	})
}

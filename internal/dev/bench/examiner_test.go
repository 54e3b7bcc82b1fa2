package bench

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestTheExaminerTellsRightFromWrong(t *testing.T) {
	data := newDataset(topology.Synthetic{Series: 40}, storedSource, time.UnixMilli(0), 60)
	devices := question{content: stream.LabelValues, label: "device", devices: data.allDevices()}
	count := question{text: "count by (source) (grid_frames_total)", end: 30 * minute, devices: data.allDevices()}
	const vector = `{"result":[{"metric":{"source":"written"},"value":[1800,"2"]}]}`
	for _, c := range []struct {
		question
		data                 string
		sluicePass, peerPass bool
	}{
		{devices, `["ied-00000000","ied-00000001"]`, true, true},
		{devices, `["ied-00000000"]`, false, false},
		{devices, `["ied-00000000","ied-00000001","ied-00000001"]`, false, false},
		{count, vector, true, true},
		{count, strings.Replace(vector, `"2"`, `"2.000000000001"`, 1), false, true},
		{count, strings.Replace(vector, `"2"`, `"2.001"`, 1), false, false},
		{count, strings.Replace(vector, "1800", "1801", 1), false, false},
		{count, strings.Replace(vector, "written", "other", 1), false, false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"status":"success","data":%s}`, c.data)
		}))
		for isPeer, passes := range map[bool]bool{false: c.sluicePass, true: c.peerPass} {
			e := newExaminer(&system{isPeer: isPeer, reads: peerAccess(server.URL), transport: server.Client().Transport.(*http.Transport)})
			if _, err := e.ask(t.Context(), c.question, new(bytes.Buffer)); err != nil {
				t.Fatal(err)
			}
			if _, err := e.check(t.Context(), data); (err == nil) != passes {
				t.Errorf("%s, from a peer: %v; got %v", c.data, isPeer, err)
			}
		}
		server.Close()
	}
}

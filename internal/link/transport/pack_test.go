package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func digests() (frame []byte) {
	for i := range 50 {
		frame = stream.AppendDigest(frame, fmt.Appendf(nil, "__name__\x00volts\x00device\x00ied-%08d\x00", i), chunk.Summary{Count: 1440})
	}
	return frame
}

func TestOnlyAPeerOnAnotherMachineGetsPackedFrames(t *testing.T) {
	want := digests()
	for _, c := range []struct {
		host string
		kind kind
	}{{"there", kindPacked}, {"here", kindData}} {
		topo := small()
		topo.Node("root-0").Address, topo.Node("storage-0-a").Address = c.host+":1", "here:2"
		storage := newTestNetwork(t, topo, "storage-0-a")
		storage.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
			frame := flow.NewBuffer(len(want))
			frame.Bytes = append(frame.Bytes, want...)
			out.Credit().Spend(frame)
			out.Send(frame, 0)
			return nil
		})
		dialler, listener := net.Pipe()
		defer dialler.Close()
		go storage.Accept(listener)
		greeting, _ := json.Marshal(hello{From: "root-0", Versions: supported, To: storage.identify(storage.cfg.Self)})
		err := writeHello(dialler, 0, greeting)
		if err == nil {
			_, _, err = readHello(dialler)
		}
		open := message{header: grantHeader(kindOpen, 1, flow.Grant{Bytes: flow.MaxBuffer, Frame: flow.MaxBuffer})}
		if err == nil {
			_, err = dialler.Write(open.appendHead(nil, false))
		}
		if err != nil {
			t.Fatal(err)
		}
		r, in := &reader{in: dialler}, &Inbound{credit: flow.MaxBuffer}
		h, err := r.header()
		if err == nil {
			err = in.receive(h, r)
		}
		if frame, ok, _ := in.Poll(); err != nil || h.kind != c.kind || !ok || !bytes.Equal(frame.Bytes, want) {
			t.Errorf("%+v: a message of kind %d came, and did not give the records: %v", c, h.kind, err)
		}
	}
}

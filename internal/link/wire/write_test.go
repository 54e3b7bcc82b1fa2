package wire

import (
	"bytes"
	"reflect"
	"testing"

	"kestrelgrid.example/sluice/internal/model/batch"
)

func FuzzWriteRequest(f *testing.F) {
	f.Add(WriteRequest{Kind: Replace, LastEdit: 7, Payload: []byte("batch")}.Append(nil))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := ParseWriteRequest(encoded)
		if err == nil && !bytes.Equal(request.Append(nil), encoded) {
			t.Fatalf("%x reads as %+v, which is written differently", encoded, request)
		}
	})
}

func FuzzWriteReply(f *testing.F) {
	want := WriteReply{
		Outcome: Saved, Leader: NoLeader, Term: 2, LastEdit: 3, Cutoff: -4, Unknown: []int{5, 6},
		Refusals: []batch.Refusal{{Item: 7, Reason: batch.Expired, Count: 1536, Time: -9}},
	}
	if got, err := ParseWriteReply(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
		f.Fatalf("%+v came back as %+v: %v", want, got, err)
	}
	f.Add(want.Append(nil))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reply, err := ParseWriteReply(encoded)
		if err == nil && !bytes.Equal(reply.Append(nil), encoded) {
			t.Fatalf("%x reads as %+v, which is written differently", encoded, reply)
		}
	})
}

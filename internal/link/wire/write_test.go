package wire

import (
	"bytes"
	"reflect"
	"testing"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

var attempts = []withdrawal.Attempt{{Epoch: 1, Hash: 2}, {Hash: 3}}

var long = Edit{History: 1<<63 + 5, Index: 6}

func TestAnEditAfterAnOldOverrideTravelsAsItsReleaseReadsIt(t *testing.T) {
	encoded := WriteRequest{Kind: Samples, LastEdit: Edit{OldHistory(3, 4095+6), 5}}.Append(nil)[shardBytes:]
	if want := []byte{1, 5, 0, 0, 0, 0, 0x70, 0, 3, 0, 0}; !bytes.Equal(encoded, want) {
		t.Errorf("got %x, want %x", encoded, want)
	}
}

func FuzzWriteRequest(f *testing.F) {
	f.Add(WriteRequest{Kind: Replace, LastEdit: Edit{Index: 7}, Payload: []byte("batch")}.Append(nil))
	named := WriteRequest{Shard: 70_000, Modulus: 1 << 17, Kind: Delete, LastEdit: long, NamesAttempts: true, Attempts: attempts, Payload: []byte("{}")}
	named.Parts = []Part{{Intent: 1 << 63, End: 2}, {End: 2}}
	if got, err := ParseWriteRequest(named.Append(nil)); err != nil || !reflect.DeepEqual(got, named) {
		f.Fatalf("%+v came back as %+v: %v", named, got, err)
	}
	f.Add(named.Append(nil))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := ParseWriteRequest(encoded)
		if err == nil && !bytes.Equal(request.Append(nil), encoded) {
			t.Fatalf("%x reads as %+v, which is written differently", encoded, request)
		}
	})
}

func FuzzWriteReply(f *testing.F) {
	for _, want := range []WriteReply{{
		Outcome: Saved, Leader: NoLeader, Term: 2, LastEdit: Edit{OldHistory(2, 9), 3}, Cutoff: -4, Unknown: []int{5, 6},
		Refusals: []batch.Refusal{{Item: 7, Reason: batch.Expired, Count: 1536, Time: -9}},
	}, {
		Outcome: Saved, Position: Position{Term: 1 << 33, Index: 8}, LastEdit: long,
		Refusals: []batch.Refusal{{Item: 7, Reason: batch.Expired}},
	}, {
		Outcome: Withdrawn, Refused: attempts, Epoch: 4, LastEdit: long,
	}, {
		Outcome: Lapsed, Intents: []IntentID{1 << 63, 3}, LastEdit: long,
	}} {
		if got, err := ParseWriteReply(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
			f.Fatalf("%+v came back as %+v: %v", want, got, err)
		}
		f.Add(want.Append(nil))
	}
	saved := WriteReply{Outcome: Saved, Position: Position{Term: 1, Index: 2}}
	altered := saved.Append(nil)
	altered[len(altered)-1] = 9
	if got, err := ParseWriteReply(altered); err != nil || !reflect.DeepEqual(got, saved) {
		f.Fatalf("a reply with another last word reads as %+v: %v", got, err)
	}
	f.Add(altered)
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reply, err := ParseWriteReply(encoded)
		if reply.Position != (Position{}) { // the four bytes that follow it are not read
			end := len(encoded) - len(reply.Refusals)*refusalBytes
			encoded = bytes.Clone(encoded)
			le.PutUint32(encoded[end-4:], 0)
		}
		if err == nil && !bytes.Equal(reply.Append(nil), encoded) {
			t.Fatalf("%x reads as %+v, which is written differently", encoded, reply)
		}
	})
}

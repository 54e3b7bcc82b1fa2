package replica

import (
	"math"
	"reflect"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// fullEnvelope has no field at its zero value, so a field that is not encoded shows.
func fullEnvelope(t testing.TB) envelope {
	var e envelope
	roster := func(index uint64) raft.Roster {
		return raft.Roster{Term: 2, Index: index, Seat: 1, Full: true, Fixed: true, Nodes: [...]raft.NodeID{1, math.MaxUint64, 3}, Founding: 8}
	}
	e.Header = raft.Header{
		Kind: raft.Fetch, From: 2, OK: true, Guest: true, Prev: raft.Position{Term: 3, Index: 40}, Trimmed: true,
		Base: raft.Base{
			Position: raft.Position{Term: 2, Index: 30}, Roster: roster(20),
		},
		Status: raft.Status{
			Role: raft.Leader, Incarnation: math.MaxUint64, Term: 5, Vouches: raft.None, Lost: true,
			Last: raft.Position{Term: 5, Index: 50}, Commit: raft.Position{Term: 4, Index: 45},
			Joined: [raft.Size]uint64{1, 2, 3}, Override: raft.OldOverride{Term: 1 << 32, Absent: 2},
			Knows: 5, Version: 3, Stored: 44, Ahead: 60, EraBegan: 7, Refills: true, Frozen: true,
			Node: 1, History: raft.History{ID: math.MaxUint64, LostAt: 9, LostBy: 1 << 63, Founding: 8}, Roster: roster(31), LastRoster: roster(46),
			Leaps: raft.NewLeaps(7, raft.Leap{Index: 1, From: 1, To: 2}),
		},
	}
	position := raft.Position{Term: 4, Index: 41}
	e.Entries = []raft.Entry{{Position: position, Kind: raft.Lift, Replica: 2, Data: []byte("x")}}
	e.notes = notes{due: -1 << 40, full: true, room: 9, spare: true, Report: leadership.Report{
		Fitness: leadership.Fitness{Unfit: true, Stuck: true},
		Leaving: true, Absent: 1, Benched: true, Damaged: true, LacksLink: true,
		Slow: leadership.Slowness{Replica: 2, Cause: leadership.SlowLink},
		Sync: leadership.Delay{Mean: 1, Peak: 2}, Apply: leadership.Delay{Mean: 3, Peak: 4},
	}}
	e.to, e.shard = 1, 7
	requireNoZero(t, reflect.ValueOf(e), "envelope")
	e.to, e.Node = 0, 0 // they do not travel
	return e
}

func requireNoZero(t testing.TB, v reflect.Value, path string) {
	if v.IsZero() {
		t.Fatalf("give %s a value", path)
	}
	if v.Kind() == reflect.Struct {
		for field, value := range v.Fields() {
			requireNoZero(t, value, path+"."+field.Name)
		}
	}
}

func FuzzEnvelope(f *testing.F) {
	full := fullEnvelope(f)
	if got, err := parseEnvelope(full.encode()); err != nil || !reflect.DeepEqual(got, full) {
		f.Fatalf("got %+v, %v; want %+v", got, err, full)
	}
	f.Add(full.encode())
	f.Add(full.encode()[:20])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		e, err := parseEnvelope(encoded)
		if err != nil {
			return
		}
		if again, err := parseEnvelope(e.encode()); err != nil || !reflect.DeepEqual(again, e) {
			t.Errorf("%+v became %+v, %v", e, again, err)
		}
	})
}

package withdrawal

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestAListStaysShortAndForgetsNoRefusal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list List
	var withdrawn []Attempt
	for len(withdrawn) < 20*maxWithEpoch {
		var added []Attempt
		for range 1 + random.IntN(100) {
			epochs := []uint64{0, FirstEpoch, list.Epoch(), list.Epoch(), list.Epoch() + 2}
			added = append(added, Attempt{epochs[random.IntN(len(epochs))], random.Uint64()})
		}
		before, listedBefore := list, slices.Clone(list.listed)
		list, withdrawn = list.With(added), append(withdrawn, added...)
		if !slices.Equal(before.listed, listedBefore) {
			t.Fatal("With has changed the list that it began from")
		}
		if refused := list.Refused(withdrawn); len(refused) != len(withdrawn) {
			t.Fatalf("%d of %d withdrawn attempts are refused", len(refused), len(withdrawn))
		}
		if refused := list.Refused([]Attempt{{0, 1}, {list.Epoch(), 1}, {list.Epoch() + 1, 1}}); len(refused) > 0 {
			t.Fatalf("%v are refused in epoch %d, though nobody has withdrawn them", refused, list.Epoch())
		}
		if count := len(list.listed) - list.countUpTo(0); count > maxWithEpoch {
			t.Fatalf("%d attempts with an epoch are listed", count)
		}
	}

	var read List
	text, err := json.Marshal(list)
	if err != nil || json.Unmarshal(text, &read) != nil || !reflect.DeepEqual(read, list) {
		t.Errorf("the list does not come back from %.100s: %v", text, err)
	}
}

func TestAnEpochLastsUntilItsListIsFull(t *testing.T) {
	var list List
	for hash := range uint64(maxWithEpoch) {
		list = list.With([]Attempt{{FirstEpoch, hash}, {FirstEpoch, hash}, {0, hash}})
	}
	if list.Epoch() != FirstEpoch || list.With([]Attempt{{FirstEpoch, maxWithEpoch}}).Epoch() != FirstEpoch+1 {
		t.Errorf("the epoch is %d when the list is just full, or does not end after that", list.Epoch())
	}
}

func TestAListAdmitsNoMoreThanItCanKeep(t *testing.T) {
	var attempts []Attempt
	for hash := range uint64(maxWithoutEpoch) {
		attempts = append(attempts, Attempt{Hash: 1 + hash})
	}
	if err := (List{}).Admit(attempts); err != nil {
		t.Fatal(err)
	}
	full := List{}.With(attempts)
	for a, want := range map[Attempt]string{
		attempts[0]:                   "<nil>",
		{FirstEpoch, 1}:               "<nil>",
		{Hash: maxWithoutEpoch + 1}:   "upgrade the client",
		{FirstEpoch + maxLead + 1, 1}: "the shard is in epoch 1",
	} {
		if err := full.Admit([]Attempt{a}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v got %v, want %s", a, err, want)
		}
	}
}

func TestANameGivesItsEpoch(t *testing.T) {
	for name, want := range map[string]uint64{"7": 0, "7:x": 0, "epoch:x": 0, "epoch:-1:x": 0, "epoch:7:x": 7, NewName(1 << 62): 1 << 62} {
		if a, err := Parse(name); err != nil || a.Epoch != want {
			t.Errorf("%q gives %v: %v", name, a, err)
		}
	}
	for _, name := range []string{"", strings.Repeat("x", maxNameBytes+1)} {
		if _, err := Parse(name); err == nil {
			t.Errorf("%q is taken", name)
		}
	}
	// Stores keep the hash, so it must never change. These are the first bytes of SHA-256("abc").
	if a, _ := Parse("abc"); a.Hash != 0xeacf018fbf1678ba {
		t.Errorf("the hash is %#x", a.Hash)
	}
}

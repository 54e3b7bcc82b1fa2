package fault

import (
	"encoding/json"
	"testing"
)

func TestAnErrorKeepsItsReasonOrGetsThatOfItsWords(t *testing.T) {
	// All but the first three are as fd531f7c sends them.
	for encoded, want := range map[string]Error{
		`{"code":"unavailable","message":"reworded","reason":"twin"}`:                      {Reason: Twin},
		`{"code":"unavailable","message":"it reaches no follower","reason":"of_tomorrow"}`: {Reason: "of_tomorrow"},
		`{"code":"shard_unavailable","message":"no","reason":"item_refused","item":3}`:     {Reason: ItemRefused, Item: 3},

		`{"code":"unavailable","message":"nothing serves \"shard.rollcall\" here","node":"a"}`:                              {Reason: Unserved},
		`{"code":"unavailable","message":"the query needs a newer release than this node runs"}`:                            {Reason: TooNew},
		`{"code":"shard_unavailable","message":"waited 0s for 1 (a: the query needs a newer release than this node runs)"}`: {Reason: TooNew},
		`{"code":"unavailable","message":"it is upgrading its disk"}`:                                                       {Reason: Upgrading},
		`{"code":"unavailable","message":"another process answers at the address that its peers have for this node"}`:       {Reason: Twin},
		`{"code":"unavailable","message":"it reaches no follower"}`:                                                         {Reason: Alone},
		`{"code":"shard_unavailable","message":"it cannot take item 12: no peer can supply it"}`:                            {Reason: ItemRefused, Item: 12},

		`{"code":"bad_request","message":"this query server is too old to say whether the request was withdrawn; upgrade it, or use another"}`:     {Reason: AttemptsNeeded},
		`{"code":"internal","message":"the value of m at 1 is contested: before the upgrade, a replica lost it and the others disagreed; choose"}`: {Reason: Contested},

		`{"code":"bad_request","message":"nothing serves here"}`:            {},
		`{"code":"unavailable","message":"a said: it reaches no follower"}`: {},
	} {
		var got *Error
		if err := json.Unmarshal([]byte(encoded), &got); err != nil || ReasonOf(got) != want.Reason || got.Item != want.Item {
			t.Errorf("%s: got %+v, %v", encoded, got, err)
		}
	}
}

package task

import (
	"encoding/json"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/token"
)

func TestTasksBearTheirTokensNameAndShareItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := token.NewRegistry()
		tokens.Unite(token.Set{{Name: "night", Hash: "1", Limits: token.Limits{MaxExports: 1}}})
		run := func(job string) (sent task.Task, _ error) {
			ctx := token.WithSender(t.Context(), token.Sender{Account: tokens.Account("1"), Job: job})
			message, _, err := enter(ctx, []byte(`{"token":"another"}`+"\n"))
			if err != nil {
				return sent, err
			}
			err = json.Unmarshal(message, &sent)
			return sent, err
		}
		for range 2 {
			if sent, err := run("first"); err != nil || sent.Token != "night" {
				t.Errorf("the worker gets the token %q: %v", sent.Token, err)
			}
		}
		if _, err := run("second"); !fault.Is(err, fault.MemoryBudget) {
			t.Errorf("a second job gets %v", err)
		}
	})
}

package register

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// overtaking has a rival reach b between a round's promises and its value, which c is slow to take.
type overtaking map[string]*Member

func (o overtaking) Prepare(_ context.Context, name string, ballot, have Ballot) (Promise, error) {
	return o[name].Prepare(ballot, have)
}

func (o overtaking) Accept(ctx context.Context, name string, v Value) error {
	switch name {
	case "b":
		if _, err := o[name].Prepare(Ballot{Number: v.Ballot.Number + 1}, Ballot{}); err != nil {
			return err
		}
	case "c":
		<-ctx.Done()
		return ctx.Err()
	}
	return o[name].Accept(v)
}

func TestARoundThatIsOvertakenWaitsForNoSlowMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := Proposer{Founders: []string{"a", "b", "c"}, Random: func() uint64 { return 1 }}
		members := overtaking{}
		for _, name := range p.Founders {
			members[name] = NewMember(name, 1, State{}, func(State) error { return nil })
		}
		p.Network = members
		began := time.Now()
		if _, err := p.Run(t.Context(), Change{}); !errors.Is(err, ErrOvertaken) || time.Since(began) > grace {
			t.Errorf("after %v on the simulated clock: %v", time.Since(began), err)
		}
		time.Sleep(stepTimeout)
	})
}

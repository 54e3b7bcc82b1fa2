package flow_test

import (
	"context"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// inFullOffice leaves 200 bytes for Work. The headroom is 80.
func inFullOffice(t *testing.T, test func(o *office)) {
	inOffice(t, func(o *office) {
		o.Charge(flow.Pinned, 800)
		test(o)
	})
}

// asWriter marks ctx's request as the gate does.
func (o *office) asWriter(ctx context.Context) context.Context {
	o.TicketOf(ctx).Patient = true
	return ctx
}

func (o *office) askForBody(name string, bytes, next int64) {
	o.send(name, func(ctx context.Context) (*flow.Reservation, error) { return o.ParkBody(o.asWriter(ctx), bytes, next) })
}

func (o *office) askToWrite(name string, bytes int64) {
	o.send(name, func(ctx context.Context) (*flow.Reservation, error) {
		return o.Await(o.asWriter(ctx), flow.Work, bytes)
	})
}

// expectConnections parks connections of 10 bytes until one is refused, and checks how many there were.
func (o *office) expectConnections(want int) (parked []*flow.Reservation) {
	o.t.Helper()
	for {
		connection, err := o.ParkConnection(10)
		if err != nil {
			break
		}
		parked = append(parked, connection)
	}
	if len(parked) != want {
		o.t.Fatalf("%d connections found room, want %d", len(parked), want)
	}
	return parked
}

func TestAWriteThatCannotFitGetsNoMemoryForItsBodyAndHoldsNobodyUp(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.Charge(flow.Work, 10) // running
		o.askForBody("huge", 50, 160)
		o.askForBody("body", 10, 50)
		o.ask("small", flow.Work, 10)
		o.expect("body small")
	})
}

func TestBodiesLeaveRoomForTheWriteOfAny(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.askForBody("a", 30, 140)
		o.askForBody("b", 30, 10)
		o.askForBody("c", 30, 10)
		o.expect("a b")
		o.finish("a")
		o.expect("c")
	})
}

func TestThoseThatPassALargeWriteDoNotStarveIt(t *testing.T) {
	inFullOffice(t, func(o *office) {
		connections := o.expectConnections(12)
		o.askToWrite("large", 190)
		o.askForBody("body", 20, 20) // would keep it out
		o.ask("small", flow.Work, 10)
		o.expect("small")
		for _, connection := range connections {
			connection.Release()
		}
		o.expectConnections(0)
		o.ask("later", flow.Work, 10)
		o.expect("")
		o.finish("small")
		o.expect("large")
	})
}

func TestConnectionsLeaveRoomForRecentWrites(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.askForBody("body", 20, 50)
		o.finish("body")
		o.askToWrite("small", 10)
		o.finish("small")
		o.expectConnections(5)
		time.Sleep(11 * time.Second)
		o.expectConnections(7)
	})
}

func TestConnectionsLeaveNoRoomForAQueryThatHasEnded(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.send("parser", func(ctx context.Context) (*flow.Reservation, error) { return o.TakeMore(ctx, 0, 150) })
		o.expect("parser")
		o.finish("parser")
		o.expectConnections(12)
	})
}

func TestConnectionsLeaveRoomForTheWriteOfASlowBody(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.askForBody("body", 20, 150)
		time.Sleep(11 * time.Second)
		o.expectConnections(3)
	})
}

func TestHeadroomGivesWayBesideConnectionsButNotBesideALargeWrite(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.expectConnections(12)
		large := o.Charge(flow.Background, 10)
		o.ask("write", flow.Work, 50)
		o.expect("")
		large.Release()
		o.expect("write")
	})
}

func TestABodyThatStreamsHaveShutOutKeepsNoRoom(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.askForBody("body", 20, 170)
		o.Charge(flow.Pinned, 20)
		o.expectConnections(10)
	})
}

func TestLargeParametersDoNotWaitForTheirOwnMemory(t *testing.T) {
	inFullOffice(t, func(o *office) {
		o.Charge(flow.Work, 10)
		o.send("parser", func(ctx context.Context) (*flow.Reservation, error) { return o.TakeMore(ctx, 10, 150) })
		o.expect("parser")
	})
}

func TestAQueryThatWaitsForPinnedMemoryHoldsUpNoWrite(t *testing.T) {
	knownbug.Expect(t, `got "", want "large"`, func(t *testing.T) {
		inFullOffice(t, func(o *office) {
			o.Charge(flow.Work, 1) // the query's form
			o.ask("query", flow.Pinned, 100)
			o.askToWrite("large", 150)
			o.askToWrite("small", 10)
			o.expect("large")
			o.finish("large")
			o.expect("small")
		})
	})
}

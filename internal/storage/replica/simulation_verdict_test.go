package replica

import (
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
)

// contend sends many values for the same points within about a round, so that verdicts rest on entries which are not
// applied, or not even committed. An edit may come between them, or the end of the leader.
func (s *schedule) contend() {
	s.note("contend")
	points := s.somePoints()
	if s.random.IntN(3) == 0 {
		points = append(points, point{fmt.Sprint("new", s.newValue()), daysAgo(0)})
	}
	for range 3 + s.random.IntN(6) {
		writer, value, kind := s.random.IntN(len(s.writers)), s.newValue(), wire.Samples
		switch s.random.IntN(12) {
		case 0, 1:
			kind = wire.Replace
		case 2:
			s.partition()
		}
		s.clients.Go(func() { s.submit(kind, writer, value, points...) })
		time.Sleep(logUniform(s.random, 50*time.Microsecond, 2*s.syncTime))
	}
}

package store

import "kestrelgrid.example/sluice/internal/storage/store/command"

// Losses are the times that an operator has given up damaged samples.
type Losses struct {
	Count uint64
	// Last is when the last was logged, in milliseconds.
	Last int64
}

// Losses returns the losses that the entries up to Applied have recorded.
func (s *Store) Losses() Losses { return s.view.Load().state.Losses }

// LossCommand records a loss at time t. It changes no sample.
func LossCommand(t int64) []byte { return command.WithInteger(command.Loss, t) }

// IsLoss reports whether a command records a loss.
func IsLoss(cmd []byte) bool { return command.KindOf(cmd) == command.Loss }

func (s *state) noteLoss(cmd []byte) error {
	t, err := command.Integer(cmd)
	s.Losses = Losses{s.Losses.Count + 1, max(s.Losses.Last, t)}
	s.FirstDoubted, s.HasSkipped = 0, false
	return err
}

package store

import (
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Losses returns the losses that the entries up to Applied have recorded.
func (s *Store) Losses() version.Losses { return s.versions.Current().Latest.Losses }

// LossCommand records a loss at time t. It changes no sample.
func LossCommand(t int64) []byte { return command.WithInteger(command.Loss, t) }

// IsLoss reports whether a command records a loss.
func IsLoss(cmd []byte) bool { return command.KindOf(cmd) == command.Loss }

func noteLoss(s *version.State, cmd []byte) error {
	t, err := command.Integer(cmd)
	s.Losses = version.Losses{Count: s.Losses.Count + 1, Last: max(s.Losses.Last, t)}
	s.FirstDoubted, s.HasSkipped = 0, false
	return err
}

package store

import (
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Withdrawals returns the attempts that the entries up to Applied have withdrawn.
func (s *Store) Withdrawals() withdrawal.List { return s.versions.Current().Latest.Withdrawals }

// PrepareWithdrawal returns the command that withdraws attempts, which withdrawal.Append has encoded.
func (s *Store) PrepareWithdrawal(encoded []byte) ([]byte, error) {
	attempts, err := withdrawal.Decode(encoded)
	if err == nil {
		err = s.Withdrawals().Admit(attempts)
	}
	if err != nil {
		return nil, err
	}
	return command.WithAttempts(attempts), nil
}

// IsWithdrawal reports whether a command withdraws attempts.
func IsWithdrawal(cmd []byte) bool { return command.KindOf(cmd) == command.Withdraw }

func withdraw(s *version.State, cmd []byte) error {
	attempts, err := command.Attempts(cmd)
	s.Withdrawals = s.Withdrawals.With(attempts)
	return err
}

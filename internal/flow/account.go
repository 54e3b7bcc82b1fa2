package flow

// An Account is one stream's memory on one server: the floor that it was
// admitted with, and what it has borrowed to go faster. One goroutine uses it
// at a time.
type Account struct {
	floor, growth      *Reservation
	admitted, required int64
}

// NewAccount opens an account that owns floor.
func NewAccount(floor *Reservation) *Account {
	return &Account{floor: floor, growth: floor.ledger.Empty(Growth), admitted: floor.bytes}
}

// Require takes memory without which the stream cannot advance, or gives it
// back if bytes is negative. It fails only beyond the admitted floor, which it
// takes an unusually large record to pass.
func (a *Account) Require(bytes int) error {
	if err := a.floor.Resize(max(a.admitted, a.required+int64(bytes))); err != nil {
		return err
	}
	a.required += int64(bytes)
	return nil
}

// Return gives back what Require took.
func (a *Account) Return(bytes int) { _ = a.Require(-bytes) }

// Borrow takes memory that only buys speed, if there is any, or gives it back
// if bytes is negative.
func (a *Account) Borrow(bytes int) bool { return a.growth.Resize(a.growth.bytes+int64(bytes)) == nil }

// FairShare returns how much the account should borrow at most: twice what is
// still free. One fast reader thus gets two thirds of the pool, several converge
// on equal shares, and a newcomer always finds some.
func (a *Account) FairShare() int { return int(2 * a.growth.ledger.Free(Growth)) }

// Borrowed returns the bytes held beyond the floor.
func (a *Account) Borrowed() int64 { return a.growth.bytes }

// Bytes returns all that the account holds.
func (a *Account) Bytes() int64 { return a.floor.bytes + a.growth.bytes }

// Close releases everything.
func (a *Account) Close() {
	a.floor.Release()
	a.growth.Release()
}

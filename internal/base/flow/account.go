package flow

// An Account is one stream's memory on one server: the floor that it was
// admitted with, and what it has borrowed to go faster. One goroutine uses it
// at a time.
type Account struct {
	floor, stretch, growth *Reservation
	required               int64
}

// NewAccount opens an account that owns floor.
func NewAccount(floor *Reservation) *Account {
	return &Account{floor: floor, stretch: floor.ledger.Empty(Stretch), growth: floor.ledger.Empty(Growth)}
}

// Require takes memory without which the stream cannot advance, or gives it
// back if bytes is negative. It fails only beyond the admitted floor, which it
// takes an unusually large record to pass.
func (a *Account) Require(bytes int) error {
	if err := a.stretch.Resize(max(0, a.required+int64(bytes)-a.floor.bytes)); err != nil {
		return err
	}
	a.required += int64(bytes)
	return nil
}

// Raise requires enough to bring *held, which the caller has required so far, up to bytes.
func (a *Account) Raise(held *int, bytes int) error {
	if bytes <= *held {
		return nil
	}
	err := a.Require(bytes - *held)
	if err == nil {
		*held = bytes
	}
	return err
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
func (a *Account) Bytes() int64 { return a.floor.bytes + a.stretch.bytes + a.growth.bytes }

// Close releases everything.
func (a *Account) Close() {
	a.floor.Release()
	a.stretch.Release()
	a.growth.Release()
}

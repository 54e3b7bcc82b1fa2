package flow

// An Account is one stream's memory on one server. One goroutine uses it at a time.
type Account struct {
	floor     *Reservation // what the stream was admitted with
	overdraft *Reservation // what an unusually large record requires beyond that
	elastic   *Reservation // what it has borrowed to go faster
	tables    *Reservation // what its operators hold
	required  int64
}

// NewAccount opens an account that owns floor.
func NewAccount(floor *Reservation) *Account {
	l := floor.ledger
	return &Account{floor: floor, overdraft: l.Empty(Overdraft), elastic: l.Empty(Elastic), tables: l.Empty(Large)}
}

// Tables returns the memory of the stream's operators, which resize it themselves.
func (a *Account) Tables() *Reservation { return a.tables }

// Pool returns the pool from which the account's floor was reserved.
func (a *Account) Pool() Pool { return a.floor.pool }

// Require takes memory without which the stream cannot advance. It can fail only beyond the floor.
func (a *Account) Require(bytes int) error {
	if err := a.overdraft.Resize(max(0, a.required+int64(bytes)-a.floor.bytes)); err != nil {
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

// Borrow takes Elastic memory if there is any, or gives it back if bytes is negative.
func (a *Account) Borrow(bytes int) bool {
	return a.elastic.Resize(a.elastic.bytes+int64(bytes)) == nil
}

// FairShare returns how much the account should borrow at most: twice what is
// still free. One fast reader thus gets two thirds of the pool, several converge
// on equal shares, and a newcomer always finds some.
func (a *Account) FairShare() int { return int(2 * a.elastic.ledger.Free(Elastic)) }

// Borrowed returns the account's Elastic bytes.
func (a *Account) Borrowed() int64 { return a.elastic.bytes }

// Growth returns what the account holds beyond its floor, with its tables. Any goroutine may call it.
func (a *Account) Growth() int64 {
	a.floor.ledger.mu.Lock()
	defer a.floor.ledger.mu.Unlock()
	return a.overdraft.bytes + a.elastic.bytes + a.tables.bytes
}

// Bytes returns all that the account holds but its tables. Any goroutine may call it.
func (a *Account) Bytes() int64 {
	a.floor.ledger.mu.Lock()
	defer a.floor.ledger.mu.Unlock()
	return a.floor.bytes + a.overdraft.bytes + a.elastic.bytes
}

// Close releases everything.
func (a *Account) Close() {
	a.floor.Release()
	a.overdraft.Release()
	a.elastic.Release()
	a.tables.Release()
}

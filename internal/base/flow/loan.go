package flow

// A Loan is common bytes that no pool needs at present. They still count as free: the ledger
// recalls all loans at the moment that a pool takes them. So a loan never makes a request wait or fail.
type Loan struct {
	ledger *Ledger
	recall func()
	bytes  int64 // under the ledger's lock
}

// NewLoan returns a loan of no bytes. The ledger calls recall once, under its lock, when the loan ends.
// That must let go of the memory without waiting for anything.
func (l *Ledger) NewLoan(recall func()) *Loan {
	loan := &Loan{ledger: l, recall: recall}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loans[loan] = true
	return loan
}

// Grow takes more bytes, or gives some back if that is negative. It fails if they are not idle, or the loan has ended.
func (loan *Loan) Grow(bytes int64) bool {
	l := loan.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.loans[loan] || bytes > 0 && l.lent+bytes > l.lendable(Elastic) {
		return false
	}
	loan.bytes, l.lent = loan.bytes+bytes, l.lent+bytes
	return true
}

// End recalls the loan, unless that has happened.
func (loan *Loan) End() {
	loan.ledger.mu.Lock()
	defer loan.ledger.mu.Unlock()
	loan.end()
}

func (loan *Loan) end() {
	if l := loan.ledger; l.loans[loan] {
		delete(l.loans, loan)
		l.lent -= loan.bytes
		loan.recall()
	}
}

// Lent returns the bytes of all loans.
func (l *Ledger) Lent() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lent
}

// RecallLoans ends all loans, although no pool needs their bytes.
func (l *Ledger) RecallLoans() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recallAll()
}

func (l *Ledger) recallIfNeeded() {
	if l.lent > 0 && l.borrowed+l.lent > l.common {
		l.recallAll()
	}
}

func (l *Ledger) recallAll() {
	for loan := range l.loans {
		loan.end()
	}
}

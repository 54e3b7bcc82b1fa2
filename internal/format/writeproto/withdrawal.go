package writeproto

const (
	// AttemptHeader holds a name of the client's choice, by which it can withdraw the request.
	AttemptHeader = "X-Sluice-Attempt"
	// TicketHeader holds what a server has issued to date an edit, so that a late copy of it can be refused.
	TicketHeader = "X-Sluice-Ticket"
	// NewTicket is the value of that header which asks for one. A server of release cb4f9845 carries out a named attempt at once instead.
	NewTicket = "new"
	// AdminTicketHeader is the same for a request that changes the cluster.
	AdminTicketHeader = "X-Sluice-Admin-Ticket"
	// OvertakenHeader marks the refusal of such a ticket because another order has succeeded since it was issued.
	OvertakenHeader = "X-Sluice-Overtaken"
	// EpochHeader comes with a 503 if the epoch in that name has ended, and holds the one to name next.
	EpochHeader = "X-Sluice-Epoch"
)

// WithdrawPath takes a Withdrawal in JSON. After a 204, that attempt changes nothing more.
const WithdrawPath = "/api/v1/write/withdraw"

// A Withdrawal takes back a write, replacement or deletion that got no answer.
type Withdrawal struct {
	Attempt string `json:"attempt"`
}

package writeproto

// AttemptHeader holds an ID of the client's choice, by which it can withdraw the request.
const AttemptHeader = "X-Sluice-Attempt"

// WithdrawPath takes a Withdrawal in JSON. After a 204, no query server will do any more for that attempt.
const WithdrawPath = "/api/v1/write/withdraw"

// A Withdrawal takes back a write, replacement or deletion that got no answer.
type Withdrawal struct {
	Attempt string `json:"attempt"`
	// Cut says that the server's end closed the connection, as happens when it dies.
	// A server at whose address nothing listens then counts as dead.
	Cut bool `json:"cut,omitempty"`
}

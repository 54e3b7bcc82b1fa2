package task

import (
	"bytes"
	"context"
	"fmt"

	"kestrelgrid.example/sluice/internal/model/token"
)

// enter holds a task to its token's number of large queries, of which the tasks of a job are one.
// It returns the task's message with the token's name, which only this server knows.
func enter(ctx context.Context, message []byte) (signed []byte, leave func(), err error) {
	sender, leave := token.SenderOf(ctx), func() {}
	if quota := sender.Queries(); quota != nil {
		leave, err = quota.Enter(ctx, sender.Job, token.Part{Kind: token.Task})
	}
	if end := bytes.LastIndexByte(message, '}'); sender.Account != nil && end > 0 {
		message = fmt.Appendf(message[:end], `,"token":%q}`, sender.Name()) // of two such fields, the last counts
	}
	return message, leave, err
}

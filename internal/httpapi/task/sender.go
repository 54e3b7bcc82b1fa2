package task

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/token"
)

// enter holds a task to its token's number of large queries, of which the tasks of a job are one.
// It returns the task's message with the token's name, which only this server knows.
func enter(ctx context.Context, message []byte) (signed []byte, leave func(), err error) {
	sender, leave := token.SenderOf(ctx), func() {}
	if quota := sender.Queries(); quota != nil {
		leave, err = quota.Enter(ctx, sender.Job, token.Part{Kind: token.Task})
	}
	if sender.Account != nil {
		message = withField(message, "token", sender.Name())
	}
	return message, leave, err
}

// withField adds a field to the end of a JSON object. Of two fields with one name the last counts, so the driver cannot choose its value.
func withField(object []byte, name string, value any) []byte {
	end := bytes.LastIndexByte(object, '}')
	if end <= 0 {
		return object
	}
	text, _ := json.Marshal(value) // it is only text
	return fmt.Appendf(object[:end], `,%q:%s}`, name, text)
}

var errScopedDay = fault.New(fault.BadRequest, "backups and restores are of all series, so they cannot be limited by a token or a proxy")

// scopeOf returns the series that a task may read: those that its root and its own parameters allow.
func scopeOf(t task.Task, form *params.Form) (selector.Scope, error) {
	scope, err := form.Scope()
	if err == nil && t.Day != nil && scope.IsLimited() {
		err = errScopedDay
	}
	return scope, err
}

// Package task serves in-cluster exports, backups and restores. A root passes the driver's messages on to the worker that
// they name, over the links between nodes. Every query server can be both.
//
// A root keeps no state of a task, and a task lasts only as long as the driver's request. For example, if the driver is
// killed, the root cancels its call, and the worker frees the task's memory. Package format/task defines the messages.
package task

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

// The calls between nodes, which carry the messages of the paths. A change of encoding needs a new name.
const (
	offerCall = "task.offer" // task.Search → task.Worker
	runCall   = "task.run"
	// scopedCall is runCall for a task with a Scope. The worker refuses it if that field has been lost.
	scopedCall  = "task.run.scoped"
	restoreCall = "task.restore"
	pollCall    = "task.poll"
)

// poolOf returns where a call's message is kept until its answer. A task's stays for minutes, so it
// must leave Forms to the polls that keep the task alive, and to other clients' parameters.
func poolOf(method string) flow.Pool {
	if method == runCall || method == scopedCall || method == restoreCall {
		return flow.Overdraft
	}
	return flow.Forms
}

// answerBytes is reserved for a worker's answer, beyond the size of the message. An outcome lists 200 parts.
const answerBytes = 32 << 10

// maxFormBytes limits a message, as it is encoded. A task has an export's parameters, and further keys in its state.
// A key may take 11 bytes for each of its own.
const maxFormBytes = 3 * params.MaxFormBytes

// Config is what the endpoints need.
type Config struct {
	Open        backend.Opener
	Coordinator *write.Coordinator
	Topology    *topology.Holder
	Self        *topology.Node
	Network     wire.Network
	Ledger      *flow.Ledger
	Log         *slog.Logger
	Metrics     prometheus.Registerer
	// Cancelled may be nil.
	Cancelled *export.Cancellations
	// Abandon is query.Engine.AbandonTask. It may be nil.
	Abandon func(worker *topology.Node, task string)
	// Store, if set, replaces the network's way to object storage.
	Store http.RoundTripper
}

// Register adds the paths of format/task to mux, and answers other nodes' calls from now on.
func Register(mux *route.Mux, config Config) {
	s := newServer(config)
	for method, handle := range s.calls {
		config.Network.Handle(method, handle)
	}
	s.registerInventory(mux)
	for path, rule := range map[string]route.Rule{task.WorkersPath: route.Read, task.RestoreWorkersPath: route.Administer} {
		mux.HandleFunc("POST "+path, rule, s.serve(native.HeartbeatInterval, offerCall, func(r *http.Request, _ selector.Scope, worker string, message []byte) ([]byte, error) {
			return s.findWorkers(r.Context(), worker, message)
		}))
	}
	for path, method := range map[string]string{task.RunPath: runCall, task.RestorePath: restoreCall, task.PollPath: pollCall} {
		rule := route.Read
		if method == restoreCall {
			rule = route.Restore
		}
		mux.HandleFunc("POST "+path, rule, s.serve(task.HeartbeatInterval, method, func(r *http.Request, scope selector.Scope, worker string, message []byte) ([]byte, error) {
			ctx, to := r.Context(), s.Topology.Snapshot().Node(worker)
			if to == nil || to.Role == topology.Storage {
				return nil, fault.New(fault.Unavailable, "%s knows no query server %.100q", s.Self.Name, worker)
			}
			if method != pollCall {
				signed, leave, err := enter(ctx, message)
				if err != nil {
					return nil, err
				}
				defer leave()
				message = signed
			}
			if method == restoreCall {
				s.noteReplacement(r, message)
			}
			call := method
			if method != pollCall && scope.IsLimited() {
				if method == restoreCall {
					return nil, errScopedDay
				}
				call, message = scopedCall, withField(message, "scope", scope.Texts())
			}
			answer, err := s.call(ctx, to, call, message)
			if method == runCall && err != nil && ctx.Err() != nil && !to.Is(s.Self) {
				s.abandon(to, message)
			}
			return answer, err
		}))
	}
}

// serve returns the handler of a path whose answer comes from ask.
func (s *server) serve(heartbeats time.Duration, method string,
	ask func(r *http.Request, scope selector.Scope, worker string, message []byte) ([]byte, error),
) http.HandlerFunc {
	return respond.OrError(func(w http.ResponseWriter, r *http.Request) error {
		form, err := params.ReadUpTo(maxFormBytes, w, r, s.Ledger)
		if err != nil {
			return err
		}
		defer form.Release()
		worker, message := form.Get(task.ServerField), form.Get(task.MessageField)
		scope, err := form.Scope()
		if err := cmp.Or(err, form.RefuseUnread()); err != nil {
			return err
		}
		form.Release() // only the message stays, and a copy to send
		memory, err := s.Ledger.Reserve(poolOf(method), answerBytes+2*int64(len(message)+len(worker)+len(scope.String())))
		if err != nil {
			return err
		}
		defer memory.Release()
		var excess *flow.Reservation
		defer func() { excess.Release() }()
		return export.AnswerJSONEvery(heartbeats, w, r, func() (any, error) {
			answer, err := ask(r, scope, worker, []byte(message))
			// An outcome with gaps can be much larger than that, and the encoder copies it.
			excess = s.Ledger.Charge(flow.Background, max(0, 2*int64(len(answer))-answerBytes))
			return json.RawMessage(answer), err
		})
	})
}

func (s *server) call(ctx context.Context, to *topology.Node, method string, message []byte) ([]byte, error) {
	if to.Is(s.Self) {
		return s.calls[method](ctx, to, message)
	}
	return s.Network.Call(ctx, to, method, message)
}

// noteReplacement logs and counts a task that replaces samples. Its worker does not know the client.
func (s *server) noteReplacement(r *http.Request, message []byte) {
	var t struct {
		Job string
		Day struct{ Action task.Action }
	}
	if json.Unmarshal(message, &t) != nil || t.Day.Action != task.Replace {
		return
	}
	if account := token.SenderOf(r.Context()).Account; account != nil {
		account.Edits.Add(1)
	}
	s.Log.Warn("an operator has a worker replace samples from a backup",
		"client", r.RemoteAddr, "token", token.NameOf(r.Context()), "id", fmt.Sprintf("%.64s", t.Job))
}

// abandon frees what a task holds on other nodes after its driver has hung up, in case its worker is frozen.
func (s *server) abandon(worker *topology.Node, message []byte) {
	var t struct {
		ID string `json:"id"`
	}
	if s.Abandon != nil && json.Unmarshal(message, &t) == nil {
		go s.Abandon(worker, t.ID)
	}
}

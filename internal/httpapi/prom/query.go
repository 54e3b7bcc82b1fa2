package prom

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// maxRangeSteps is Prometheus's limit on the steps of a range query. Exports have a far higher one.
const maxRangeSteps = 11_000

// query returns the handler of /api/v1/query, or of /api/v1/query_range.
func (s *server) query(endpoint string, isRange bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		began, answer := time.Now(), newAnswer(w, r, s.ledger, isRange)
		defer answer.close()
		ctx, cancel, form, err := s.readForm(w, r, defaultTimeout)
		defer cancel()
		if err == nil {
			err = s.evaluate(ctx, r, form, answer)
		}
		status, ending := respond.PrometheusStatus(err), outcomeOf(err, answer.truncated).warn(answer.ignored)
		switch {
		case errors.Is(err, errTimeout):
			ending.ErrorType = "timeout"
		case answer.plan != nil && fault.Is(err, fault.BadRequest):
			status, ending.ErrorType = http.StatusUnprocessableEntity, "execution"
		case err == nil:
			warnings, infos := answer.plan.Notes().AsStrings(answer.req.PromQL, 0, 0)
			warnings, ending.SparseSeconds = append(warnings, answer.plan.ExportWarnings()...), answer.plan.SparseInterval().Seconds()
			warnings = append(warnings, answer.coverage.report(answer.out)...)
			ending.Warnings, ending.Infos = result.WithOverrides(append(ending.Warnings, warnings...), answer.overrides.All()), infos
		}
		s.outcomes.Record(w, r, endpoint, status, err)
		s.queryLog.note(endpoint, r, answer, time.Since(began), err)
		answer.finish(ctx, status, ending)
	}
}

func (s *server) evaluate(ctx context.Context, r *http.Request, form *params.Form, answer *answer) error {
	req, err := queryRequest(form, answer.isRange)
	if err != nil {
		return err
	}
	if answer.limit, err = limitOf(form); err != nil {
		return err
	}
	scope, err := form.Scope()
	if err := cmp.Or(err, answer.coverage.read(form, &req), form.RefuseMisplaced()); err != nil {
		return err
	}
	answer.ignored = form.Ignored()
	cluster := s.topology.Snapshot()
	req.Lookback = cmp.Or(req.Lookback, cluster.Lookback.Milliseconds())
	plan, err := form.Plan(&req)
	if err != nil {
		return err
	}
	who := query.Client{Address: r.RemoteAddr, Scope: scope, Purpose: "query", Overhead: answer.bytes(cluster.Shards), Plan: plan, IsImpatient: true}
	who.Overrides = &answer.overrides
	isNow := !answer.isRange && form.Get("time") == ""
	return s.withoutMissing(ctx, &answer.coverage, answer.out, req, func(req stream.Query) (err error) {
		if answer.plan != nil { // a plan is for one run
			if who.Plan, err = form.Plan(&req); err != nil {
				return err
			}
		}
		answer.req, answer.plan = req, who.Plan
		source, err := s.results.Open(ctx, req, who, form.Plan, isNow)
		if err != nil {
			return err
		}
		defer source.Close()
		defer answer.out.Interrupt(source.Context())()
		if answer.begin(); answer.recall(source, s.answers) {
			return nil
		}
		if err = answer.copy(source); err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	})
}

func queryRequest(form *params.Form, isRange bool) (req stream.Query, err error) {
	req = stream.Query{PromQL: form.Get("query"), SkipExpired: true, CheckLookback: true}
	if req.PromQL == "" {
		return req, fault.New(fault.BadRequest, "query is missing: give a PromQL expression")
	}
	if err := form.ReadLookback(&req); err != nil {
		return req, err
	}
	req.Zone = form.Get("tz")
	if !isRange {
		form.Allow("step") // which vmalert sends with each instant query
		req.Start, err = form.Time("time", time.Now().UnixMilli())
		req.End = req.Start
		return req, err
	}
	if err := form.ReadRange(&req); err != nil {
		return req, err
	}
	step, err := form.Duration("step", 0)
	req.Step = step.Milliseconds()
	switch {
	case err != nil:
		return req, err
	case req.Step == 0:
		return req, fault.New(fault.BadRequest, "step is needed, and must be 1ms or more")
	case (req.End-req.Start)/req.Step > maxRangeSteps:
		return req, fault.New(fault.BadRequest, "exceeded maximum resolution of 11,000 points per timeseries; "+
			"use a longer step, or /api/v1/export, which takes %d", promql.MaxSteps)
	}
	return req, nil
}

func limitOf(form *params.Form) (int, error) {
	text := form.Get("limit")
	if text == "" {
		return 0, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 0 {
		return 0, fault.New(fault.BadRequest, "limit: %.64q is not a whole number of 0 or more", text)
	}
	return limit, nil
}

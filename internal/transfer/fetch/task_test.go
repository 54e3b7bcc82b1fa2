package fetch

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/format/task"
)

func TestAFileFromAWorkerThatIgnoresTheLayoutIsRefused(t *testing.T) {
	older := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"done": true}`)
	}))
	defer older.Close()
	client, err := New(Config{Servers: []string{older.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.NewRouter().To("leaf-0").Run(t.Context(), task.Task{}, Query{}); err != nil {
		t.Errorf("the usual layout gives %v", err)
	}
	_, err = client.NewRouter().To("leaf-0").Run(t.Context(), task.Task{Layout: table.Layout{Micros: true}}, Query{})
	if err == nil || !strings.Contains(err.Error(), "older release") {
		t.Errorf("microseconds give %v", err)
	}
}

package clustermap

import (
	"reflect"
	"testing"
)

func TestAnAppointmentChangesOnlyForItsLatestProcess(t *testing.T) {
	var m Map
	for _, step := range []struct {
		what string
		req  Appointing
		want Appointment
	}{
		{"the first claim", Appointing{1, 10, true, 0, 7, []string{"p"}}, Appointment{1, 7, 10, 1, []string{"p"}}},
		{"a change", Appointing{1, 10, false, 7, 8, []string{"q"}}, Appointment{1, 8, 10, 1, []string{"q"}}},
		{"a late change", Appointing{1, 10, false, 7, 9, nil}, Appointment{1, 8, 10, 1, []string{"q"}}},
		{"the next process's claim", Appointing{1, 11, true, 0, 5, []string{"p"}}, Appointment{1, 8, 11, 2, []string{"q"}}},
		{"that claim again", Appointing{1, 11, true, 0, 5, []string{"p"}}, Appointment{1, 8, 11, 2, []string{"q"}}},
		{"a change by the process before", Appointing{1, 10, false, 8, 6, nil}, Appointment{1, 8, 11, 2, []string{"q"}}},
	} {
		m.Apply(Update{Appoints: &step.req})
		row := m.Rows[0]
		if got := row.AppointmentOf(1); !reflect.DeepEqual(got, step.want) {
			t.Errorf("after %s, the appointment is %+v", step.what, got)
		}
	}
}

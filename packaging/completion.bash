#!/usr/bin/env bash
_seawall() {
  mapfile -t COMPREPLY < <(seawall complete -- "${COMP_LINE:0:COMP_POINT}")
}
complete -o default -F _seawall seawall

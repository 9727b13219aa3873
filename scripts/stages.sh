#!/usr/bin/env bash
# For scripts that run several long steps.

# stage NAME COMMAND...: runs the command, and says how long it took.
stage() {
  local start=$SECONDS status=0
  "${@:2}" || status=$?
  echo "== $1: $( ((status == 0)) && echo passed || echo FAILED) after $((SECONDS - start)) s"
  return "$status"
}

# spare_stage NAME COMMAND...: the same, on processor time that nothing else wants, with its output at the end.
spare_stage() {
  local output status=0
  output=$(stage "$1" chrt --idle 0 "${@:2}" 2>&1) || status=$?
  printf '%s\n' "$output"
  return "$status"
}

// A daemon logs on its event loops, so it must never wait for whoever reads its log.
#pragma once

namespace seawall::cli {

/// If standard error is a pipe or a socket, lines that find it full are dropped from now on, and counted.
/// Call it before any thread starts.
void log_without_waiting();

}  // namespace seawall::cli

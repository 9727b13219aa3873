// What the real machine under the lab has.
#pragma once

namespace seawall::lab::world {

/// Throws an Error that names the privilege, kernel feature or program that this machine lacks.
void check_requirements();

/// How many cores this process may use.
int usable_cores();

double memory_gb();

}  // namespace seawall::lab::world

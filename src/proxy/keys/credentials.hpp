// Whether a request says who sent it. If it does not, the application may know its client by address alone.
#pragma once

#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// Whether any service takes a field of this name for a credential.
bool is_usual_credential(const Field& field);

/// False for what a client sends that has no token, such as "Bearer null".
bool holds_token(const Field& field);

}  // namespace seawall::proxy

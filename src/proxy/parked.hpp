// The messages of parked.proto, for headers that only name them.
#pragma once

namespace seawall::proxy::parked {

class Connection;
class Http2;
class Records;
class Stream;
class Tls;

}  // namespace seawall::proxy::parked

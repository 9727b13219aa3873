pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)

# With these, all is inlined that is not marked otherwise.
function(seawall_flags_to_inline_all result)
  foreach(kind IN ITEMS inline inlinehint inlinecold inline-cold-callsite)
    list(APPEND flags -mllvm -${kind}-threshold=100000)
  endforeach()
  set(${result} ${flags} PARENT_SCOPE)
endfunction()

# Compiles NAME.bpf.cpp to BPF, and builds it into a target as `seawall::embedded::SYMBOL()`.
function(seawall_embed_bpf target symbol source)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${symbol}.o)
  seawall_flags_to_inline_all(inline_all)  # BPF cannot pass or return a struct.
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${CMAKE_CXX_COMPILER} -target bpf -mcpu=v3 -O2 -g -std=c++20 -ffreestanding -nostdlibinc
            -fno-exceptions -fno-rtti -fno-autolink ${inline_all}
            -Wall -Wextra -Werror -Wno-missing-field-initializers -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
            -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR}
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -idirafter /usr/include
            -MD -MF ${object}.d -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${object}.d)
  seawall_embed(${target} ${symbol} ${object})
endfunction()

seawall_library(filter base config packet rules node PkgConfig::libbpf)
seawall_embed_bpf(filter xdp_filter xdp/filter.bpf.cpp)

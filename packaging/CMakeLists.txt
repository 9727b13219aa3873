# What `cmake --install` and the .deb hold: the product, and no part of the lab.
include(GNUInstallDirs)
set(here ${CMAKE_CURRENT_BINARY_DIR})

add_custom_command(OUTPUT seawall.8.gz COMMAND seawall manual | gzip -9n > seawall.8.gz DEPENDS seawall)
add_custom_command(
  OUTPUT seawall-mesh.toml.5.gz
  COMMAND lowdown -s -Tman -M title=SEAWALL-MESH.TOML -M section=5 ${PROJECT_SOURCE_DIR}/docs/reference/configuration.md
          | gzip -9n > seawall-mesh.toml.5.gz
  DEPENDS ${PROJECT_SOURCE_DIR}/docs/reference/configuration.md)
add_custom_target(manual ALL DEPENDS seawall.8.gz seawall-mesh.toml.5.gz)

function(add_unit role preserve_runtime kill_mode capabilities)
  configure_file(systemd/seawall.service.in seawall-${role}.service @ONLY)
  install(FILES ${here}/seawall-${role}.service DESTINATION lib/systemd/system)
endfunction()
# The units share their runtime directory, so none may remove it. A gateway also finds there which keys it can
# free after a crash or a stop.
add_unit(site yes mixed "CAP_NET_ADMIN CAP_NET_RAW CAP_NET_BIND_SERVICE CAP_BPF CAP_PERFMON CAP_SYS_ADMIN")
add_unit(gateway yes control-group "CAP_NET_ADMIN CAP_NET_BIND_SERVICE CAP_SYS_ADMIN")
add_unit(controller yes mixed "")
# It runs at every boot of a machine that has been a site, even while the site's own unit is disabled.
install(FILES systemd/seawall-backhaul.service DESTINATION lib/systemd/system)
file(CREATE_LINK ../seawall-backhaul.service ${here}/seawall-backhaul.service SYMBOLIC)
install(FILES ${here}/seawall-backhaul.service DESTINATION lib/systemd/system/sysinit.target.wants)

install(TARGETS seawall)
install(FILES ${here}/seawall.8.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES ${here}/seawall-mesh.toml.5.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man5)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME seawall.conf)
install(FILES systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 10-seawall.conf)
install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME seawall)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(DIRECTORY monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/seawall)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ ${PROJECT_SOURCE_DIR}/examples TYPE DOC)

set(CPACK_PACKAGE_CONTACT "Seawall maintainers <maintainers@seawall.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "self-hosted anycast DDoS scrubbing network")
set(CPACK_PACKAGE_DESCRIPTION "Filters floods at many sites, steers load between them with BGP,\nand tunnels clean connections to hidden origins.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "bird2, etcd-server, ethtool, iproute2, libtcmalloc-minimal4, nftables, systemd | systemd-sysusers")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_OUTPUT_CONFIG_FILE ${PROJECT_BINARY_DIR}/CPackConfig.cmake)
include(CPack)

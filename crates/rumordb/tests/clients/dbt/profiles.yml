retail:
  outputs:
    default:
      type: postgres
      host: "{{ env_var('PGHOST') }}"
      port: "{{ env_var('PGPORT') | int }}"
      user: analyst
      password: "{{ env_var('PGPASSWORD') }}"
      dbname: rumordb
      schema: analytics
      threads: 3
